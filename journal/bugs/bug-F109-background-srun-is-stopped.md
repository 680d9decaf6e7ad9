# F109: `srun ... &` was stopped in an interactive shell

**Found by.** A model tester, at 1eb30806.

**How it showed.** A loop of steps in the background did its first few items, and hung.

**Cause.** srun read its terminal at once, for its tasks, and got SIGTTIN. Only a visit guarded against that.

**Fix.** The one function that feeds tasks their input waits for the foreground, for steps and visits alike.

**Test.** `TestStepsRunInTheBackgroundOfAnInteractiveShell`.
