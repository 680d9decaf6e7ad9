# Bug T2-3: a restored parent started a dependent beside its predecessor

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A workflow that the backup lacked was in the grace of a cancel, with one piece gone. Its `afterany` dependent started.

**Cause.** `archiveLacked` put it in the history with no dying row.

**Fix.** It is dying, like any finished workflow, until each cluster says that nothing of it is left.

**Test.** `TestADependentWaitsForTheGraceOfAWorkflowThatARestoredParentLacks`.
