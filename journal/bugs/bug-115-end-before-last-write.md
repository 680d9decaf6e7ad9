# A new leader dated a job's end before its script's

**Found by** a tester, which is a model. The script lived through its grace, and the leader changed before the other node reported its earlier end.

**Cause.** The latest end among a run's shares was kept only in memory.

**Fix.** It is saved with the run, as is the latest start.

**Tests.** `TestANewLeaderKnowsWhenTheScriptEnded`.

**Cost.** Two fields in a row that was mostly being written anyway.
