# E60: a user's link drained sound nodes

**Found by** the developers, who are models.

**How it showed.** It was only read. A link in one node's `/tmp` to a missing folder of root's looks like a missing mount.

**Cause.** A rehearsal judged only where the path ended.

**Fix.** It also lists the users' links on the way. A machine that passed by other links is no witness against the one that failed, which is then drained only if it fails another user too. Excusing every link was the first idea, and would have hidden a missing `/scratch` behind a link in a shared home.

**Test.** `TestAUsersLinkDrainsAMachineOnlyIfItIsTheSameWhereTheJobStarts` and `TestARehearsalTellsOfAUsersLinkToAMissingFolder`.
