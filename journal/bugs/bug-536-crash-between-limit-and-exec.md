# 536: a task could crash as it took on a limit on memory

**Found by** a model, in the output of a failed run of [bug 89](bug-089-srun-waits-for-nothing.md)'s case. It had taken that for `srun`'s own start.

**How it showed.** Under a `ulimit -v` below what Go has mapped, 41 of 3,000 tasks printed `cannot allocate memory` or the like as they started.
A script that inherits such a limit from its submitter starts by the same code.

**Cause.** The process set the limits, and then copied its arguments for the exec, while other goroutines were still starting. Any new page or thread was fatal.

**Fix.** With a limit on memory, it copies first, lets the runtime come to rest on one processor, and then only sets the limits and calls `execve`. None of 3,000 failed.

**Test.** `TestAProgramStartsUnderALimitThatItsLauncherIsOver`.

**Cost.** About 5 ms of CPU for each such start. Starts without such a limit are as before.
