# Bug T11-9: `tutti pieces --after` missed a loss after a restore

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A script that had seen version 1 was never told of its next loss.

**Cause.** A run's version was counted again from the backup's.

**Fix.** Its next version passes any that was lost, by the number that its signals skip to.

**Test.** `TestARestoredRunRepeatsNoVersion`.
