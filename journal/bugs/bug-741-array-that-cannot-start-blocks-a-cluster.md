# An array that could not start kept every workflow off an idle Slurm cluster

**Found by** a tester, which is a model, on real Slurm. An array of over 64 tasks waited for a maintenance reservation to end, or for a drained node. The first is a regression from our fix for arrays that show no start.

**Cause.** The bridge guesses the starts of 64 waiting tasks, and lets the rest claim their nodes from backfill's start. For such an array that is none, which counted as now.

**Fix.** A task that has no guess claims nodes only from when the task before it is expected to start, which may be never.

**Test.** `TestArrayThatCannotStartKeepsNoIdleNode`.

**What is left.** An array that stands behind 64 other jobs with no plan gets no guess at all, and claims its nodes from now. `TestKnownAnArrayDeepInTheQueueKeepsNodesThatItCannotUse` is expected to fail.

**Later.** It now claims them [from when it would fit](../limits-and-order-on-slurm.md#idle-nodes-that-a-waiting-job-cannot-use).
