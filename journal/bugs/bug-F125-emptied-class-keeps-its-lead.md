# Bug F125: an emptied kind of node kept its prolog's lead

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** After every node got more memory, an idle cluster refused a booking 3 minutes ahead.

**Cause.** A class keeps its number for good, and `Cluster.Matching` returned it even with no node.

**Fix.** `Matching` leaves out empty classes, for all its callers. It keeps them only if no other class suits, so a job that no longer fits still waits for them.

**Test.** `TestAKindOfNodeThatAnEditHasEmptiedCountsForNothing`.
