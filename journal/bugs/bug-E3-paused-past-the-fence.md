# E3: a script ran past its fence while its watchdog was paused

**Found by** the developers, who are models.

**How it showed.** It went on writing for as long as the pause lasted.

**Cause.** Only the watchdog enforced the fence.

**Fix.** An agent whose watchdog has stalled past the fence stops the processes below it. When that wakes, it kills or thaws them. In a control group it uses the freezer, since a thaw sends no SIGCONT there, as a model tester read.

**What stays open.** A whole machine that wakes ([bug 5](bug-005-waking-past-the-fence.md)). A check of the wall clock was not built: on a machine whose clock stood still, that too stands until a time server is reached.

**Test.** `TestAnAgentFreezesAScriptWhoseWatchdogIsPausedAtTheFence`. `TestKnownAScriptThatWakesPastItsFenceRunsUntilItsWatchdogDoes` now has the agent away too, and is expected to fail.
