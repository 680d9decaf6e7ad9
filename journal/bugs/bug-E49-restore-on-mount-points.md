# Bug E49: a site on mount points could not be restored

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** With `processes` a mount point, `tutti restore` failed as busy. Where one replica's folder was a mount point or a link, it succeeded, and left the new data on the wrong disk.

**Cause.** It renamed whole folders.

**Fix.** It moves their contents, and copies them between disks. That is no longer one step, so a file for each scheduler marks it, and a replica does not start while that is there.

**No bug.** With every disk full there is no leader, and `backup` fails and says so. Nothing is lost or answered wrongly, and the site returns once some space is freed. A restore that is cut short must be repeated, which loses nothing either.

**Test.** `TestARestoreLeavesEachFolderOnItsOwnDisk` and `TestNoReplicaStartsFromARestoreThatWasCutShort`.
