# E24: an overrun under a paused watchdog completed

**Found by** the developers, who are models, and shown on real processes by a model tester.

**How it showed.** A script of 10 s with a limit of 3 s was `completed`, and its end was dated when its watchdog woke, 25 s later.

**Cause.** The kernel does not say when a process exited, so the script had the benefit of the doubt.

**Fix.** While a watchdog has stalled, its agent looks at the script four times a second, and leaves word of when it last ran and was first gone. The watchdog dates the exit by that. A script that was seen running past its limit has timed out.

If the agent is away too, the kernel's order still tells. The watchdog has the script's process and a timer for its limit in one `epoll`, which lists them as they became ready.
Holding every such job was the other way, and would have undone [bug 113](bug-113-paused-watchdog-times-out-an-exit.md).

**What stays.** With both away, the end is dated at the waking. A script whose limit lies past its fence keeps the benefit of the doubt, as does any before Linux 5.3. One that only outran its lease completes, or finished work would run again.

Past the fence, a script that ran on looks like one that was paused with its watchdog and woke first. That has its frozen time back, and has completed in its limit. If the agent is there, it now [freezes the script at the fence](bug-E3-paused-past-the-fence.md).

**Test.** `TestAnOverrunIsToldFromATimelyExitThoughNothingWatchedEither`, `TestAScriptThatOverrunsWhileItsWatchdogIsPausedHasTimedOut`, `TestAnExitUnderAPausedWatchdogIsNotDatedAtTheWaking` and `TestALongerLimitCountsThoughTheWatchdogWasPaused`. `TestKnownAnUnseenOverrunPastTheFenceCompletes` is expected to fail.
