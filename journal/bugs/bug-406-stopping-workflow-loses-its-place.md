# A workflow that was waiting to be requeued lost its place at a change of leader

**Found by** a tester (a model), on real processes.

**How it showed.** A machine died under a workflow of priority 10, and its other piece failed. A leader was killed during the node timeout. A job of priority 0 took that piece's nodes 5 s later.

**Cause.** The cluster had queued the part again by itself. A new session drops the parts that the parent does not name, and it named none of an attempt that was still stopping.

**Fix.** The parent names a part if the cluster's inventory shows an end that may lead to a requeue. Both use one test for that.

**Test.** `TestAStoppingWorkflowKeepsItsPlaceThroughAChangeOfLeader`.

**Cost.** None.
