# A script that failed by itself ran again

**Found by** a tester, which is a model. It exited with 3 while its scheduler was away. If an idle node's lapsed lease was heard first, the workflow was requeued.

**Cause.** Only a completion could correct a loss. And any node failure, even a later one, undid a failure.

**Fix.** A failure stands if it came first ([the redesign](bug-063-order-of-reconnection.md)). If that is heard only after a requeue, the job goes from the queue to `failed` or `timeout`, as it did to `completed`.

**Tests.** The two tests of the order of reports, `TestAWorkflowThatTurnsOutToHaveFailedDoesNotRunAgain` and `TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStart`. The audit now blames a second run after such a failure.

**Cost.** A script that fails because of a long cut, and whose machines all return unharmed before it has started again, is now `failed`. That was already so for a cut shorter than the node timeout. Nothing tells such a failure from the script's own.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
