# Bug E15: a restore into an empty folder by a slow clock gave out ids again

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. The manual says that no id is used twice.

**Cause.** Only a restore in place asked that something vouch for the clock.

**Fix.** Both do. `tutti confirm-clock` now works in the folder that the refused restore has made. On a machine with no time server, a backup from another boot costs that one command.

A copy cannot fence an old site that still runs. [They share no authority](../holding-after-a-restore.md).

**Test.** `TestARestoreIntoAnEmptyFolderNeedsAVouchedClock`.
