# E24: an overrun under a paused watchdog completed

**Found by** the developers, who are models, and shown on real processes by a model tester.

**How it showed.** A script of 10 s with a limit of 3 s was `completed`, and its end was dated when its watchdog woke, 25 s later.

**Cause.** The kernel does not say when a process exited, so the script had the benefit of the doubt.

**Fix.** While a watchdog has stalled, its agent looks at the script four times a second, and leaves word of when it last ran and was first gone. The watchdog dates the exit by that. A script that was seen running past its limit has timed out.

**What stays.** If the agent is away too while the script runs on, nothing saw it, and it keeps the benefit of the doubt. One that only outran its lease completes, or finished work would run again.

**Test.** `TestAScriptThatOverrunsWhileItsWatchdogIsPausedHasTimedOut`, `TestAnExitUnderAPausedWatchdogIsNotDatedAtTheWaking` and `TestALongerLimitCountsThoughTheWatchdogWasPaused`.
