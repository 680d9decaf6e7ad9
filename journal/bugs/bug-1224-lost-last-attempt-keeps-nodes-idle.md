# A lost `no_requeue` workflow still kept its nodes idle

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1201-failed-booking-takes-a-promise.md). The last release does the same.

**Cause.** That fix asked whether a piece runs a script. But a hold drops its scripts once it is armed, and keeps only a hetjob's mark. Its tests ended in a failure, which takes the other branch.

**Fix.** Any piece that has begun counts, but for a hetjob's later pieces.

**Test.** `TestALostWorkflowThatCannotBeRequeuedKeepsNoNodes`. Alone, this fix made the test of [bug 1221](bug-1221-lost-last-attempt-frees-nodes-in-turn.md) fail, as the tester had foreseen.
