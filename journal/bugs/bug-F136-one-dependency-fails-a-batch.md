# F136: one dependency on a silent scheduler failed a whole batch

**Found by.** A model tester, at 1eb30806.

**How it showed.** Every job of the batch was reported as failed, though all but one had been made.

**Cause.** The gateway took any call's `unavailable` for the replica's own, and answered the whole request with it.

**Fix.** Only "not the leader" fails a request as a whole. The client already repeats single entries.

**Test.** `TestADependencyOnASilentSchedulerFailsOnlyItsOwnJobOfABatch`.
