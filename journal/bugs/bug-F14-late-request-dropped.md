# F14: late request dropped

**Found by** a model tester.

**How it showed.** A chain with `on_node_loss` was completed halfway, though its `tutti requeue` had been acknowledged.

**Cause.** The late account of a share that had left its run was read for its exit, and not for its wish.

**Fix.** `hearWish` comes first for every account of a share.

**Test.** `TestAJobThatOutlivesNodesRunsAgainForARequestThatIsHeardLate`.
