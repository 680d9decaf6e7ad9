# 5408: a completed guest that its host has cancelled can run again

**Found by** a model tester, by a requeue at its home.

**Cause.** The host deletes the row of a cancelled guest that has nothing left there, and the home ignores the cancel of a completed one. So nobody remembers it.

**Fix.** The row of a guest that was written off lasts until its workflow has finished.

**Test.** `TestACompletedGuestThatItsHostHasCancelledDoesNotRunAgain`.
