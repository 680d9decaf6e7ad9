# F49: expiry unseated each new leader that had many arrays

**Found** by a model that reviewed the design, with `keep`, 40,000 waiting arrays and one change of leader.

**Cause.** To learn which jobs are named, one batch unpacked every array's script. A new leader has none in memory.

**Fix.** The named jobs are found off the loop, from the saved specs, with no script. What comes to be named meanwhile is spared as it is vetted. Other readers that need no script no longer unpack one.
The look at every watch after a restore, which the same review listed, is now sliced.

**Tests:** `TestANewLeaderSaysWhatItsArraysNameWithoutReadingThemInItsLoop` and `TestWatchesAreRecheckedInSlicesAndAgainAfterNews`.
