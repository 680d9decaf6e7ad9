# F193: an array had the exit code of a cancelled task

**Found by.** A model tester, at 1eb30806.

**How it showed.** It showed 143, which no task did.

**Cause.** The tally took every run's code, but a job shows one only if it completed or failed.

**Fix.** Only failed tasks count.

**Test.** `TestAnArrayTakesNoExitCodeFromACancelledTask`.
