# F36: A full disk skipped an epilog for good

**Found by** a model that tested the real programs.

**How it showed.** The next user's job found the leftovers.

**Cause.** An epilog whose record could not be written counted as failed, and was no longer owed.

**Fix.** It waits for room, and its node takes no job meanwhile.

**Test.** `TestAnEpilogWaitsUntilItsRecordCanBeWritten`.
