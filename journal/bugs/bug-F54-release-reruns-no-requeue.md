# Bug F54: `release --restored` ran a running `no_requeue` job again

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It began after the backup. The release killed it and started it again.

**Cause.** Its ticket came only from the backup, and its run was a stray.

**Fix.** The run is adopted: see [adopting](../adopting-after-a-restore.md). From the first word of it the job is set apart, even if it has been released meanwhile.

**Test.** `TestARestoredClusterAdoptsTheJobsThatBeganAfterItsBackup`, `TestAJobOfWhichOnlyAPartIsFoundAfterARestoreIsStoppedAndNotRunAgain`.
