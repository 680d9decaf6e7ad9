# D58-2: a cut sent a small copy again, and a guest's inputs have no total (partly open)

**Found by** a model tester.

**How it showed.** A cut cost up to 64 MB, however small the copy. Many pieces, each within the host's limit, can fill its disk.

**Cause.** The receiver always asked for 64 MB at a time. The limit is checked for one copy.

**Fix.** The receiver asks for an eighth of the copy at a time. The total is still open, and no fix was built: Tutti deletes nothing and does not see what scripts delete, so a sum of copies would not be the room that is taken.

**Test.** `TestACutSendsOnlyAPartOfASmallCopyAgain`. `TestAHostsLimitCoversAllOfAGuestsInputs` is expected to fail.

**Cost.** A copy of under 512 MB takes up to eight round trips.
