# Q27: a machine that was power-cycled, or whose cluster had grown, had no arbiters

**Found by** a tester, which is a model.

**How it showed.** Its next death cost its job 12 minutes, where 20 s were promised.

**Cause.** Of two arbiters only the higher dialled, and its end of an idle connection outlasts a power cut by 10 minutes. A scheduler chose arbiters by its own site file, and an agent has links only to those of the file with which it started.

**Fix.** Either dials if it has no connection, the lower a second later. An agent tells its scheduler which arbiters it has.

**Test.** `TestAnAgentReachesAnArbiterThatNeedsItTooAndDoesNotDial` and `TestAnAgentFromBeforeItsClusterGrewKeepsItsArbiters`.

**What it costs, and what stays.** An agent with the old file loses an arbiter that restarts and is none in the new one. If it loses two, it keeps to the long fence until it restarts too.
