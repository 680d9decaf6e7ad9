# A lost `no_requeue` workflow freed its nodes in turn

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1201-failed-booking-takes-a-promise.md) that caused it. The last release does the same.

**How it showed.** A hetjob lost a machine on one cluster, and its healthy piece on another was stopped. A narrow job took the first two of its nodes from a wide one of higher priority.

**Cause.** A run's nodes [come free together](bug-990-early-end-on-several-machines.md), except after a loss, where the requeued part keeps them. The two fixes were made side by side, and a last attempt now had neither.

**Fix.** They come free together after any end, while all its machines are in touch.

**Test.** `TestALostWorkflowThatCannotBeRequeuedFreesItsNodesTogether`.
