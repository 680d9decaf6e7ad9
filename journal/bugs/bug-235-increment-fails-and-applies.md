# `TimeLimit=+7` on a partly running array failed, and changed the queued tasks

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** There was an error for each running task, so a repeat added the time again.

**Cause.** [Our fix](bug-082-wrong-time-limits.md) sent the change to every unfinished task.

**Fix.** An array's id stands for those that have neither started nor been promised a start, as it does with no sign. A task that starts during the command still gives an error.

**Test.** `TestAnArraysLimitChangesOnlyForItsQueuedTasks`.
