# T30-6: a cluster's restore killed a job that was saving its work in its grace

**Found by.** A model tester, on the unchanged programs. It came with [adopting](../adopting-after-a-restore.md), and the last release does not have it.

**How it showed.** A job began after the backup, and was requeued. The cluster was restored while it wrote its checkpoint, and it got SIGKILL.

**Cause.** A start that was told to stop is not adopted, and whatever is not adopted was killed at once.

**Fix.** A script's share that has already been told to stop is left to its watchdog, which ends it with its grace. The restore's fence stands until then, so the job does not start beside it.
One that is frozen is still killed, and so is one whose job is cancelled or settled after the restore.

**Test.** `TestARestoreLeavesAJobThatBeganAfterTheBackupItsGrace`.
