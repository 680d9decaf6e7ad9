# F185: `sacct` of a finished job needed every cluster

**Found by.** A model tester, at 1eb30806.

**How it showed.** It failed while any other was down.

**Cause.** It needed no cluster's nodes, and an empty list meant all.

**Fix.** It then asks none.

**Test.** `TestSacctOfAFinishedJobNeedsOnlyItsOwnCluster`.
