# A restore that could not move the old data aside shut that data out

**Found by** a tester, which is a model, on real processes. The last release fails the same restore, and then starts from its data.

**How it showed.** `processes` was a mount point. `restore` failed, and then `up` did too, since every replica held data from before a restore that had not happened.

**Cause.** The authority was saved with the restore's mark before the old folder was renamed. [An earlier fix](bug-874-failed-restore-shuts-out-the-data.md) had moved only the other writes ahead of it.

**Fix.** The old folder is moved first, and put back if the authority cannot be saved.

**What stays.** Such a site still cannot be restored in place: mount the disk above the site's folder. A crash after the move leaves no processes, and the restore must be repeated.
Neither breaks a promise, since the restore does not report success, and no data is lost.

**Test.** `TestASiteStartsAsItWasIfARestoreCannotMoveItsData`, which is skipped where no private mount can be made.
