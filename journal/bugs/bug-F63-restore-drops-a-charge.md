# Bug F63: a restored parent dropped a workflow's whole charge

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It ran at the backup and ended soon after. Its clusters had forgotten it, and it was charged nothing.

**Cause.** Only a whole restore charged running workflows up to the backup.

**Fix.** The parent keeps the backup's date. A piece that its cluster has forgotten counts as having run until then. Charging in the restore itself would count twice those that still run.

**Test.** `TestARestoredParentChargesUpToTheBackupAWorkflowThatHasEndedSince`.
