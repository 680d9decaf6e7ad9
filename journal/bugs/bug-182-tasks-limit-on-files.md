# 182: tasks got a higher `ulimit -n` than their caller

**Found by** a model that read the step's code. With a limit of 64, 32 tasks showed it.

**Cause.** Tasks inherited their limits from the supervisor, which kept that one high enough for its own pipes.

**Fix.** Where the supervisor could not work under the tasks' limits, each task begins as a small process that takes them on and turns into the program.

**Test.** `TestTasksHaveTheirCallersLimitsHoweverTight`.

**Cost.** One more start of the program for each such task: with a limit of 1,024 files, from 83 tasks on a node, and under any soft limit on memory.
