# E6: a daemon that had just reset its limits outlived a killed watchdog

**Found by** the developers, who are models.

**How it showed.** With no control group, its node was drained, and it ran on beside the job's next attempt.

**Cause.** The scripts' bit of `coredump_filter` was thought too small a mark to kill by, since all scripts share it and a stranger may set all bits.

**Fix.** A suspect whose filter is the agent's own with just that bit added is killed, with all below it. Whose script it is from does not matter: it is an orphan, so that script's watchdog is dead.

**What stays open.** A daemon that changes its filter too looks like one of `cron`'s. It is not killed.

**Test.** `TestADaemonThatHasJustResetItsLimitsDoesNotOutliveItsWatchdog`. Part of `TestAMachineIsUnfitWhileADaemonThatHasJustShedEveryMarkMayBeLeft` is expected to fail.
