# F105: `srun --pty` ran one task of many, and exited with 0

**Found by.** A model tester, at 1eb30806.

**How it showed.** `-N2 -n4 --pty` did a quarter of the work.

**Cause.** A terminal is given to a bare command, with no step. Only `--jobid` checked the size, and only its own options.

**Fix.** One check refuses several tasks, whether they are given or inherited. A bare shell passes, since `srun -N2 --pty bash` is common, and in Slurm its other tasks read no input and end at once.

**Test.** `TestATerminalIsRefusedForSeveralTasksButNotForAShell`. An older test ran `srun --pty sh -c` in an allocation of two nodes, and now gives `-n1`.

**What a tester then found.** From a login node, `--jobid` with no size still ran one task. The check now reads the job's own size. `TestATerminalFromOutsideIsRefusedForSeveralTasks` shows it.
