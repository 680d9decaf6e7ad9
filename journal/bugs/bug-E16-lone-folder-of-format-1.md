# Bug E16: a group of one may not notice damage to a folder of format 1

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. A row that came with a snapshot is gone, and the folder opens.

**Cause.** That format kept no count or digest of its rows, and its log no longer has that one.

**Fix.** None. A gap in the ids proves nothing, since a restore leaves such gaps, and a lost drain or window leaves none at all. So the folder equals a sound one that never had the row. The sound one must open, and the other must not.

**Tried** in 2ab054a1: such a folder waited for `--trust-disk`. A sound one then never served, though old sites must open whole, and the admin has no more to go on than the replica. It was removed.

**Test.** `TestKnownALoneFolderOfTheFirstFormatLosesARowThatItsLogLacks` is expected to fail.
