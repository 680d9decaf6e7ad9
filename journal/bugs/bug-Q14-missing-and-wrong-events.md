# Q14 and T64-2: events were missing or wrong

**Found by** model testers.

**How it showed.** A workflow that was cancelled at its start ran with no `started`. Python gave a cancelled job the exit code 0. A restore held jobs with no event, and a workflow that it had lost had no exit code or reason. By reading, a notice was given up in silence, and a new leader had no warning of failed ones.

**Cause.** A cancel is final at once, and no event may follow the last, so word of a start that crossed it was dropped. A workflow's end was published in three places, with different fields. A restore writes its holds while no scheduler runs.

**Fix.** The event of such a cancel waits for word of the start, for up to 3 s. A workflow's start and its end are each published by one function. The first leader after a restore publishes its holds. Python gives `None` for an exit code that is not known yet. Failed notices are logged.

**What failed.** Holding every cancel's event until its scripts have gone would give it the exit code too. But a grace can be long, and news of an end may take only 5 s.

**Test.** `TestACancelThatCrossesAStartIsToldAfterIt` in the parent, `TestAJobThatIsCancelledAsItStartsIsToldOfAsStarted`, `TestARestoresHoldsAreEventsOnce`, `TestALostJobIsNotCompletedWithoutItsResults` and `TestANewLeaderWarnsOfNoticesThatHaveFailed`.

**Cost.** Such a cancel wakes `tutti wait` up to 3 s later. If the cluster is silent for longer than that, `started` is still left out.
