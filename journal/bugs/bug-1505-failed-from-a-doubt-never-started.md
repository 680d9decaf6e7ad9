# A `no_requeue` job that failed out of a doubt was recorded as never started

**Found by** two testers, which are models, on real processes, as 1505 and 1525. It is a regression from [holding such a job](bug-1461-no-requeue-fails-in-doubt.md).

**How it showed.** `sacct` gave no start and no nodes, `output` knew no file, and `show` counted a restart. That invites a second run of the very job for which one does harm.

**Cause.** To be held it is requeued, and the lobby then failed the new, empty attempt.

**Fix.** The lobby only says that it must fail. The scheduler finishes it as the lost attempt, in the way that a late completion is finished. So does a booking that is released from a doubt.

**Tests.** The `no_requeue` case of `TestWorkThatExitsWithZeroWhileAnotherMachineIsCutOffWaitsForWordOfThat`, and `TestABookingThatMayHaveCompletedWaitsForWordOfThat`.
