# `scancel` of a task that does not exist said nothing

**Found by.** A model tester.

**How it showed.** A mistyped index looked like a success.

**Cause.** Only `scontrol` looked for missing tasks.

**Fix.** It warns, unless it has `-Q`. It still exits with 0, as Slurm's does.

**Test.** `TestScancelWarnsOfATaskThatDoesNotExist`.
