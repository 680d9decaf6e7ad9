# A completed job ran again if its machine died during the roll call

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-303-hetjob-completed-in-an-outage.md). Another node's watchdog was paused at the script's exit, and the script's own died 0.9 s later. The last release runs it once.

**Cause.** The watchdog saved and said nothing while it called the roll, for up to 1.5 s.

**Fix.** If the call takes over 20 ms, the watchdog saves the exit, marked as awaiting it. An agent that finds such a record with no watchdog calls the roll itself.

That was the first idea, and it does nothing for a machine that stays dead. So the agent also foretells the exit to its scheduler, which saves it and stops nothing. Once that agent is silent or has lost its disk, the exit counts.
Simply telling the exit at once would have had the other nodes stopped before they could answer.

**Tests.** `TestAnExitOutlastsAWatchdogThatDiesInTheRollCall`, `TestAnExitStandsIfItsMachineDiesInTheRollCall`.

**Cost.** For a slow call, one more write on the node and one in the scheduler's store. A field in reports and rows.
