# A replica with an older site file led after an edit was undone

**Found by** a model tester, on real processes.

**How it showed.** A node was removed, put back, and removed again. The last file missed one replica, which later led and started a job on
the removed node.

**Cause.** A leader saved a digest of its nodes, and a replica could lead if that digest was anywhere in its own history. Undoing an edit
brings back an earlier digest, so equal content passed for equal history.

**Fix.** The row also has the number of edits, and the digest must come at that place or later. The same mistake was in the check of a
credential against the roster, in `backup`'s check that its folder is up to date, and in `restore`'s check of the folder against the backup.
All four now use one function. Rows and credentials without the number are read as before.

**Tests.** `TestAReplicaThatMissedTheUndoingOfAnEditCannotLead` and `TestAnEditThatIsUndoneStillCounts`.

**Cost.** One field in a row, and one in credentials. A restore into a folder whose roster has fewer edits than the backup's is refused,
and says what to do.
