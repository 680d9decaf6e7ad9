# E1: a completed job ran again if no machine in touch mounted its folder

**Found by** a model, in reading [the search for a receipt](../searching-for-a-receipt.md).

**Cause.** If every machine that was asked lacked the folder, the search ended with "none". On a network file system that only says that nobody could look.

**Fix.** The launcher reports whether the folder is on a kind of file system that only one machine can mount. If it is not, lacking it rules nothing out. The job is held after 30 s, and those machines are asked again.

**What stays.** A folder on the silent machine's own disk has the only word of the job's end, and its results too. That job runs again, which is [a limit](../../docs/known-issues.md#limits).
Holding it would stop every job in a node's own scratch at each failure.

**Test.** `TestAJobIsHeldWhileNoMachineInTouchMountsItsSharedFolder`, on simulated machines. It was not tried on a real network file system.

**The outside check** did not know that a job which may be requeued can be held for its receipt. It now allows that only once all of the cluster's machines have been out of touch for 30 s since the attempt was given up.

**Cost.** A lost job whose shared folder has been deleted is held, where its next run would have failed. One `statfs` for each launch.
