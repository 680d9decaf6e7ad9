# E73: a task had two graces

**Found by** the outside check, as [bug 4901](bug-4901-a-task-had-two-graces.md).

**How it showed.** A task that ignored SIGTERM outlived its script by 10 s.

**Cause.** A supervisor left its tasks to the job's own grace if that had begun, however late.

**Fix.** A step's launch carries the job's grace, and the supervisor counts that from the first SIGTERM.

**What failed.** At first a launch with no grace had 5 s. A model tester saw that this would cut short the checkpoints of an older `srun`'s tasks.

**Test.** `TestATaskHasOneGraceThoughItsJobIsStoppedInIt` and `TestATaskHasItsJobsGraceThoughItsCallerTellsOfNone`.
