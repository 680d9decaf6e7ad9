# Bug F126: an emptied kind of node barred a reservation's jobs

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** After every node got more memory, a reservation refused the jobs that asked for it.

**Cause.** A class keeps its number for good, and `Cluster.Matching` returned it even with no node.

**Fix.** `Matching` leaves out empty classes, for all its callers. It keeps them only if no other class suits, so a job that no longer fits still waits for them.

**Test.** `TestAKindOfNodeThatAnEditHasEmptiedCountsForNothing`.
