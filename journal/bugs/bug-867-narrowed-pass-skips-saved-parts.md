# A new leader without the parent gave a lower job an unsaved workflow's nodes

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-671-new-leader-waits-for-the-parent.md). The last release does the same, and the code before that fix did not.

**How it showed.** 521 workflows waited, and only the last fitted a gap. A lower job started in it 2 s after the change of leader.

**Cause.** A job's rank among the saved parts was told by counting those that the pass had visited. A narrowed pass leaves out contenders that cannot start soon, whatever their kind.

**Fix.** Such parts are not contenders, so every pass visits them. The same goes for a part whose [last nodes linger](bug-662-backfill-into-a-lost-workflow.md).

**Test.** `TestANewLeaderWithoutTheParentKeepsAGapForAWorkflowThatWasNotSaved`.

**Cost.** None.
