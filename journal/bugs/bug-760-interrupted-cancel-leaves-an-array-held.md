# An interrupted cancel left a running array held

**Found by** a tester, which is a model, on real processes. It is a regression from [holding such an array first](bug-450-scancel-starts-tasks-of-running-arrays.md).

**Cause.** The hold is a saved change of its own, and Ctrl-C came before the cancel.

**Fix.** The hold is the beginning of that array's cancel, so the cancel follows even if the caller's context has ended, for up to 3 s. The commands catch the signal for that long, print which jobs were not changed, and then die of it. If the cancel fails, the error says that the array may be left held.

**Turned down.** Releasing the array would also release tasks that their owner had held before.

**Test.** `TestAnInterruptedCancelLeavesNoArrayHeldInSilence`.

**What is left.** SIGKILL between the two calls still leaves the hold, and so does an interrupt while the scheduler is away. The same command, repeated, cancels it. That breaks no promise, since the command has not reported success, so it is not a known issue.
