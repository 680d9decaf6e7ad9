# Bug E10: a task that began after the backup had no seat

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** Two tasks ran under a throttle of 1.

**Cause.** Its run was a stray.

**Fix.** It is adopted, and takes its seat: see [adopting](../adopting-after-a-restore.md).

**Test.** `TestATaskThatBeganAfterTheBackupHasItsSeat`, which was an expected failure.
