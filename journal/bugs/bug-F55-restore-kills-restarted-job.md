# Bug F55: a restore killed a job that had been restarted or requeued

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The script got SIGKILL as soon as its agent was heard.

**Cause.** `killDoubles` took its new shares for doubles of the backup's run.

**Fix.** The later start supersedes the backup's run, and is adopted: see [adopting](../adopting-after-a-restore.md).

**Wrong guess.** The first try expected the old run to be gone at once. It may last into a later batch, so `killDoubles` now passes over it.

**Test.** `TestARestoredClusterAdoptsTheJobsThatBeganAgainAfterItsBackup`.
