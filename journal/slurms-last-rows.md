# Slurm's last rows, three leads, and tests that failed by chance

The testers and readers are models.

## Are F68, T38-3 and T38-1 beyond any system?

A row is closed that way only if two cases that need opposite acts look the same, its window is as short as can be, and the owner can choose the other act.
We tried to make that argument for each, and it holds only for a part of each. So all three stay open.

| Row | Beyond any system | Only a cost, and not built |
| --- | --- | --- |
| F68 | With no tracer, no controller and an `srun` that is named by its full path. One script's trap saves its own work and needs SIGTERM at once. Another's passes it on, and must not have it yet | Where tracing is refused and the controller answers, the pilot could end the job with `scancel`, since Slurm then ignores that `srun`'s kill. `KillWait` would bound the grace. A wrapper on `PATH` would cover most of the rest |
| T38-3 | A task that exits at SIGTERM. Slurm ends its step and so the inner `srun`, and a task that saves its own work looks the same until then | A task that passes SIGTERM on. Under a `ptrace_scope` of 0 its guard could raise the watchdog's shield |
| T38-1 | The second SIGTERM. A slow `slurmd` will signal the tasks and a dead one will not, and both are only silent. An owner can ignore a second signal in the trap | The lost 5 s of grace. Slurm kills nothing on that node either, so the guard could count the grace from its own signal |

G4-1 is a cost too: [a look every second](fences-on-slurm.md#finding-the-tasks) narrows it, and so would a wrapper that stays each task's ancestor.

## Three leads

| Lead | What we ran, on Slurm 22.05 | Result |
| --- | --- | --- |
| Promises are given up after `slurmctld` is killed | Three promised workflows, and 9 kills with 0 to 50 s away. Four of them had a running job beside, and came within the lead time | No promise moved. One that was down from 9 s before T until T cost that start, as the manual says |
| `scontrol suspend` for 45 s ends the piece | Suspended 2 s and 25 s after its start | It was `unknown` meanwhile, and completed in one run |
| The same | Suspended within 0.3 s of its start | It was requeued, since its first lease of 20 s had no time to grow. Promise 1 needs that: its partners cannot tell it from one that never started. The manual now says so |
| A `ready` prober is killed before T | | There is none before T, but [it was a bug after](bugs/bug-killed-prober-fails-its-workflow.md) |

## Tests that failed by chance

We ran these with 25 sites on 5 cores, which is over three times as crowded as CI. Each core then had 60 threads waiting.

| Test | Cause | Now |
| --- | --- | --- |
| `…RunsAPreemptedPieceAgain…` | [A bug](bugs/bug-notice-taken-for-a-shutdown.md) | Fixed |
| `…ScriptExitsAtSlurmsSignal` | Its script exited, and only then called `scancel`. The pilot asks Slurm after 1 s, so a slower `scancel` made it a plain exit, which rightly has the short grace | Slurm has ended the job first, while the test holds its `slurmd`s back. They still have only 2 s to reach the watchdog |
| `…FollowsWhatEnds…`, `…PiecesDieWithTheirLeases` | Not traced. Both waited until none of six process ids was in use, and a busy machine gives each to another process or thread within 13 s. When starved, the first also took 37 to 75 s where 30 s are promised | An id names only a process that is older than the file that has it |

Under `proctrack/linuxproc` each signal of Slurm's reads all of `/proc`, and so does each look of a guard's. So these tests slow down with every process on the machine, whoever's it is.
