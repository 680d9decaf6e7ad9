# T37-7: a `replace` job was requeued if its cluster started over 20 minutes after the restore

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The job had got its replacement just after the backup. It was requeued at once, for having waited in vain.

**Cause.** The fix of T30-11 began the wait again at the `restore` command, and cut a longer one short.

**Fix.** The restore only marks the vacancy. The first leader gives it at least 20 minutes from its own start.

**Not followed up.** The tester saw that a replacement which is frozen after a long outage is not adopted, but killed and replaced again.

**Test.** `TestAVacancysWaitBeginsAgainWhenTheRestoredSchedulerStarts`. Its first form passed without the fix, since the simulator restores at the end of an outage.
