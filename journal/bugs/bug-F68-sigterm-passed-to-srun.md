# F68: a script that passed SIGTERM on to srun lost its tasks' grace

**Found by** a tester, which is a model. `trap 'kill $!' TERM` and `timeout 1h srun` both lost their checkpoints, which a plain Slurm job saves.

**Cause.** Slurm's `srun` answers SIGTERM with SIGKILL for its step. The controller ignores that in a job that it is ending, but a piece that Tutti stops is still running there.

**Fix.** Before it signals the script, the watchdog becomes the tracer of each `srun`. It takes SIGTERM out of the set that `sigwait` is given, which is how 22.05 receives it, and drops it on its way to a handler, which newer versions have. All other signals and the output flow as before.

**Cost.** In the grace, each system call of `srun` costs two stops. Where the kernel forbids tracing one's own children, and for an `srun` that is started within the grace, nothing changes.

| Option, not built | Why not |
| --- | --- |
| Stop every piece with `scancel` | It needs the controller, and `KillWait` would bound every grace |
| SIGSTOP for `srun` | Output blocks, a forwarded SIGUSR1 is lost, and `timeout` sends SIGCONT |
| Signal the script only once its `srun`s have ended | A script that saves its own work, or tells its tasks to, loses its grace instead |
| A wrapper on `PATH` | A full path or a profile passes it by, and a pilot has no safe folder for it |

**Tests.** `TestBridgeLeavesTasksTheirGraceThoughTheScriptPassesSIGTERMOn`, on real Slurm. It is still open where `srun` cannot be traced, and `TestBridgeLeavesTasksTheirGraceThoughSrunCannotBeTraced` is expected to fail.

**Why it stays open there.** One script's trap saves its own work, and needs its SIGTERM at once. Another's passes it on, and must not get it until the tasks have saved. From outside they look the same.
Only a tracer or a seccomp filter can keep a signal from `srun`, and an unprivileged filter would break every setuid program in the job.
