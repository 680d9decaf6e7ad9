# Bug E23: a restored parent forgets a cancelled piece's grace

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** [In an explorer seed](bug-4951-what-a-restored-parent-forgets.md): 72.1 node-seconds for 80.3.

**Cause.** The lost parent had saved the piece's end, and told its cluster to forget it.

**Fix.** An end that comes after its workflow has finished goes back to the cluster with the order to forget, and stays on its disk. A restored parent asks for those of the workflows that were dying in its backup.
The first proposal kept it only until the whole attempt had ended, which would have mended that seed alone. It costs a row for each such end, which never expires. Partners keep none: that is left to [E7](bug-E7-restored-parent-loses-later-work.md).

**Test.** `TestARestoredParentChargesTheGraceOfAWorkflowThatItsClustersHaveForgotten`. The seed passed in all 150 timings.
