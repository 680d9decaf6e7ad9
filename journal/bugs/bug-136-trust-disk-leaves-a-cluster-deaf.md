# Going on from one old disk left a cluster that nobody would talk to

**Found by** a model tester, who followed the manual's steps for a group with most of its disks empty.

**How it showed.** The group elected a leader and took jobs, but its nodes stayed down and the parent out of reach.

**Cause.** The surviving disk had missed some elections, so the group went on from a term below the one that its agents had seen. That is
[the restore's mistake](bug-133-agent-missed-by-a-restore.md), and a group of one with an old disk made it too.

**Fix.** An empty replica that is told to trust its disk, and a group of one at each start, take their term from the date if no one leads.

**Test.** `TestAnAgentHearsAGroupThatHasForgottenItsTerms`, with two empty disks and with one old one.

**Cost.** Such a group's terms have 13 digits.
