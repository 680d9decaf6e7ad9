# A completed job runs again if its machine restarts during the roll call

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-303-hetjob-completed-in-an-outage.md). Another node's watchdog was paused at the script's exit, and the script's own died 0.9 s later. The last release runs it once.

**Cause.** The watchdog saves nothing while it calls the roll, for up to 1.5 s. It should save the exit at once, marked as awaiting the roll. The fix stays meanwhile, since this takes two faults within that time, and what it mended took less.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
