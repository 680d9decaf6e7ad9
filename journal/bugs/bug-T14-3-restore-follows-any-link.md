# Bug T14-3: a restore emptied a folder that an admin had linked to

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A link to the backups lay in a replica's folder. They were moved among the old data, which may be deleted.

**Cause.** The fix of [E49](bug-E49-restore-on-mount-points.md) followed every link down to the depth of `data`.

**Fix.** It follows only a process's folder and its `data`, and not to a disk that has gone read-only.

**Test.** `TestARestoreLeavesEachFolderOnItsOwnDisk`.
