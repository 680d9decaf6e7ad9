# A script that completed while its watchdog was paused could still end as `timeout`

**Found by** `TestAScriptThatExitsWhileItsWatchdogIsPausedEndsAsItExited`, once, in a run of all the tests on two cores. The watchdog had stopped the script 1 ms after it woke.

**Cause.** It looked whether the script had exited, and then read the clock. A pause between the two gave it an old look and a new time.

**Fix.** It looks again once it has found that a deadline has passed.

**Test.** That test, which meets so narrow a gap only by chance. With a sleep of 0.3 s put into the gap, it failed without the fix and passed with it.
