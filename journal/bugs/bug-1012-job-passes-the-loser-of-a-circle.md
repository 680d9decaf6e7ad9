# A job passes the younger workflow of a circle

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two workflows ranked in opposite orders on two clusters. A job that ranked between them on one took the nodes of the first, which waited a day. The last release does the same.

**Cause.** The younger is reserved at the older's rank, and so behind all that is between them.

**Open.** Three fixes were tried. All plan the older at the younger's rank, so that the older passes what ranks between them. Each fixed this bug's scenario.

1. A leader is reserved just before its follower, and takes its turn at its own rank. It was left out for lack of time, after a run that timed out.
   A scenario on real replicas takes three minutes for each day that it plays, which would explain that.
2. A sweep yields a leader just before its follower, and passes over it at its own rank. That passed all of `scenarios` and the lab's tests, and 350 explorer seeds.
   It made circles that went through leaders, which the parent had to follow too. The joint starts of 1,500 random tangles then all settled.
   But in `TestAgreementTakesFewRoundsWhenWindowsRarelyLineUp`, whose workflows each rank badly on one cluster, they waited 127 minutes, against 232 before and 239 as ordinary jobs.
   A leader skips the queue on the very cluster where its owner has used most, so that is worse than the bug.
3. The same, but a leader's openings are found at its own rank, with its followers lifted, so that it can take only their starts. They waited 146 minutes, which is still too unfair.

In a circle with a job in it, some pair must go against its rank. For now that is the younger workflow and the job. Run `fairness` first on any other attempt.

**Test.** `TestKnownAJobPassesTheYoungerWorkflowOfACircle` is expected to fail.

**Since then.** The workflow with less work ahead of it now leads, and a job may pass the other by rule: see [one order of workflows](../one-order-of-workflows.md).
