# A folder with only the authority could not be restored after an edit

**Found by** a model tester, on real processes.

**How it showed.** A node was added after the backup, and all but `authority.pem` was lost. `restore` said to put back the files that were lost.

**Cause.** The authority records the latest layout, so that an old roster cannot give out numbers twice. That guard also met the backup's roster.

**Fix.** When the site file comes from the backup, the authority is wound back to it. No row from after the backup survives, so no number is in use.

**Test.** `TestAFolderWithOnlyALaterAuthorityIsRestored`, which adds nodes and a cluster.

**Cost.** On separate machines the agents then need their new folders too.
