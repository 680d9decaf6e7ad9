# Bug E32: an edit of `half_life` in an upgrade from formats 1 to 4 counts backwards

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. Usage that had decayed comes back.

**Cause.** Those rows have an amount and a date, and the site file was edited in place.

**Fix.** None. The old value is on no disk, so the folder equals that of a site which always had the new one. The file's date proves nothing, since any copy or other edit changes it.

**Tried** in b9c9189f: such usage was refused until the roster named the old half-life. That is every plain upgrade from those formats, and the test of the stored sites did not end in the 70 s that we gave it. It was removed.

**Why no third act is safe.** After one job, a user's row has its node-seconds and its end, whatever the half-life was. So a site that had 100 s and was edited to 1,000 s has the rows and the file of one that always had 1,000 s, and the history of jobs adds nothing.
To ask the admin stops both. But the second is the released manual's plain upgrade, which must start unaided.

**Test.** `TestKnownAnEditOfTheHalfLifeInAnUpgradeCountsBackwards` is expected to fail.
