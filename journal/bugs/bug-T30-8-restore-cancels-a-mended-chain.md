# T30-8: a restore cancelled running jobs whose dependencies had been replaced since the backup

**Found by.** A model tester, on the unchanged programs.

**How it showed.** Jobs waited for one on another cluster. Their owner pointed them at a second try and cancelled the first, and they started. After `restore --group`, 5 of 16 were cancelled and killed.

**Cause.** The restored rows still named the first try. The parent's news of its end came before some agents' inventories, and a finished job is not adopted.

**Fix.** While the fence of a scheduler that was restored alone stands, a failed dependency cancels none of the backup's jobs or arrays. They are looked at again as it is lifted. By then those that run have been adopted, and wait for nothing.

**Cost.** With a machine away, such a cancel comes up to 12 minutes late. The job does not start meanwhile.

**Test.** `TestADependencyThatWasReplacedAfterTheBackupCancelsNoRunningJob`.
