# `tutti cancel` started the dependents that it was cancelling

**Found by** a tester, which is a model, on real processes.

**How it showed.** The help's own example, which cancels all that `tutti queue --me` lists, ran an `afterany` dependent's script for up to 4 s.

**Cause.** The ids went in one batch, in the order given, and the listing has running jobs first.

**Fix, cost and what is left** are those of [`scancel`](bug-078-scancel-starts-dependents.md), which has the same mistake and shares its order.

**Test.** `TestCancelFreesNodesLastAndPrintsInTheOrderGiven`.
