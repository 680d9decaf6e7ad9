# A hetjob that ended in time is `timeout` if its watchdog is paused past the limit

**Found by** a tester, which is a model, in reading new fixes. The last release does the same.

**Cause.** The exit is dated at the waking. A cluster allowed for that, but the parent was not told for how long the watchdog had been held up.

**Fix.** A piece's status has that time, from a bridge too, and the parent gives the same benefit of the doubt by the same function. It goes only for a limit: a node that failed meanwhile still counts.

**Tests.** Four cases of `TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit`, and on real processes `TestAHetjobThatEndedInTimeCompletesThoughItsWatchdogIsPausedPastTheLimit`.

**Cost.** A field in a piece's status.
