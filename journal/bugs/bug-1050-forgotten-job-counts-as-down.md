# After `--trust-disk`, a forgotten job's node counted as down

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** The surviving disk had missed a running job. `nodes` called its node busy, and `clusters` down. `restart` and `up` waited 90 s for it and failed, and `up` then stopped the replica that it had started.

**Cause.** A cluster's status counted as down whatever was not free, drained or in one of its own runs.

**Fix.** A node that is up, and runs a job that the scheduler does not know of, is busy. The warning about it stays.

**What stays.** The script runs to its limit, and no `cancel` finds it. That is meant: the scheduler is the one that has forgotten, and the work is sound. `tutti down` on its machine ends it.
That breaks no promise, since `--trust-disk` is the admin giving such jobs up, and the node goes to no other.

**Test.** `TestAJobThatOnlyLostDisksKnewOfLeavesItsNodeBusyAndNotDown`.
