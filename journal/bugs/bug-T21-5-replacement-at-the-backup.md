# T21-5: a restore lost a replacement that was being prepared at the backup

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The job completed on half its nodes.

**Cause.** The backup had it as waiting, and nothing admitted one that had since started.

**Fix.** A restore drops its row, so it rejoins like any later replacement.

**Test.** `TestAReplacementThatWasStagingInAtTheBackupStaysInItsJob`.
