# T34-3: a restore can charge a job up to 2 s too little

**Found by.** A model tester, in a record under load, and twice more by itself. The release has it too.

**How it showed.** An unrelated agent was paused just before the backup. Two nodes that had run 9.2 node-seconds by then were charged 5.6. After 8 s of silence the charge is right.

**Cause.** A restored run is charged up to its agents' last word. For all that are not yet known to be silent, `Fleet.tick` saves one time, which is the earliest of theirs. So one quiet agent dates them all, until it is found silent and gets a row of its own. With the present time saved instead, the test's charge is right.

**Not fixed.** That would charge the quiet agent's own job for time in which it may have been dead, and a new leader dates every agent's loss by the same time. A fix needs a time for each agent that lags. That was not tried.

**Tests.** `TestKnownARestoredJobIsChargedOnlyUpToAnotherAgentsLastWord` is expected to fail: it is 3.1 node-seconds short. `TestARestoredJobIsChargedUpToTheBackup` leaves the silence out, and is within 0.7.

**Closed** with [epochs](../epochs.md). Each agent that lags now has a time of its own.
