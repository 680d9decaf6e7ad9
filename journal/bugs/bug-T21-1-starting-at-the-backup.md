# T21-1: a restore killed jobs that were starting at the backup

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A healthy job "lost a node", however long it had run since.

**Cause.** A run with no start in the backup was killed, lest it start now.

**Fix.** Such a run is dropped with no order to its nodes, and its job is held. If it did start, it is found and adopted like any later start.

**Test.** `TestAJobThatWasStartingAtTheBackupGoesOn`.
