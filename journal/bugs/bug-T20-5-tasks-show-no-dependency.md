# T20-5: a task did not show what its array waited for

**Found by.** A model tester saw it at 1eb30806, and left it as a lead. It repeated on the real programs.

**How it showed.** `squeue -r -o %E` and `scontrol show job` said `(null)`. The tasks of a `keep_waiting` array said that it waited for jobs to end, when that could never happen.

**Cause.** Only the array has those dependencies.

**Fix.** Slurm's commands fetch the array's too. A task is explained by any dependency of its array's that has failed.

**Test.** `TestSlurmsCommandsOnJobsThatWait`.

**What failed.** At first the task spoke of that dependency as its own. The explorer's user then tried to change the task, which is refused, and 24 of 296 seeds never finished.
