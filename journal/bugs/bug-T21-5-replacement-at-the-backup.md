# T21-5: a restore lost a replacement that was being prepared at the backup

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The job completed on half its nodes.

**Cause.** The backup had it as waiting, and nothing admitted one that had since started.

**Fix.** A restore drops its row, so it rejoins like any later replacement. The script still failed once in 24 runs: the backup's list of nodes could reach the job first, and end its step. A restored run now sends none until the agents have had time to report. To have agents keep the later list would have lost an adopted run's, which counts from zero.

**Test.** `TestAReplacementThatWasStagingInAtTheBackupStaysInItsJob` and `TestARestoredRunsRosterWaitsForEveryAgent`.
