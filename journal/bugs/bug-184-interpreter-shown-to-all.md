# 184: a failure's reason showed everyone the script's first line

**Found by** a model that read the watchdog. It repeated at the first try.

**Cause.** The reason quoted the interpreter that could not be run. Anyone can read a job's reason, and nobody else may read its script.

**Fix.** The reason says that it was the interpreter, and why. The path goes to the job's error file.

**Test.** `TestOnlyTheOwnerLearnsWhichInterpreterIsMissing`. `TestLaunchFailuresNameTheirCause` had asked for the path in the reason.

**Cost.** The owner finds the path in the output, and no longer in `tutti show`.
