# The upgrade of a restored site emptied a follower that the group needed

**Found by** a model tester, who read [the guard against old folders](bug-053-folder-from-before-a-restore.md) and tried it on real processes. That fix caused it.

**How it showed.** At the upgrade one replica's disk was lost, and another was a job behind. That one dropped its data, and with two empty folders the group stayed down.

**Cause.** Unmarked data that is behind cannot be told from data of an earlier restore, so both are dropped. We had seen that, and judged it too rare to matter. But an empty replica does not vote, so it broke the promise about one bad disk.

**Fix.** Data that is dropped only for being behind had nothing that its peer lacks, so it is no lost disk. Its replica saves that, and votes, as always only for a log as good as all that were reported.

**Test.** `TestAnUpgradeWithALaggingFollowerSurvivesALostDisk`.

**Cost.** None.
