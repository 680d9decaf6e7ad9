# 763: a step's files missed `SLURM_UMASK`, and `-D` with `%u` emptied a file in the wrong folder

**Found by** a tester, which is a model, beside a real Slurm. The second came with [a fix](bug-440-srun-chdir-moves-its-files.md).

**Cause.** We took a file for a task's own if its name varied between tasks. Slurm goes by the letters `t`, `n`, `N` and `u`, and opens such a file as the task.

**Fix.** Those letters decide, and such a file is made under the tasks' umask.

**Test.** `TestAStepOpensItsFilesAsSlurmDoes`.

**Cost.** None.
