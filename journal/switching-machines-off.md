# Switching off a machine that is given up

## The problem

A job on a silent machine is given up after 2 minutes, and then waits 10 more for its fence. A centre can do better, since it can cut the machine's power.
But that is the first thing Tutti does that can destroy work, and the leader that decides it cannot tell a dead machine from its own bad network.

## What was chosen

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What does success mean? | The fences that stood when the program began are lifted, and nothing else | Treating it as `tutti dead`. That is an admin's word on the job as well, and would fail a `no_requeue` job on a guess. |
| What is saved? | Only a drain, before the program runs | A row for each step. A new leader finds the same fences and runs the program again, which must be harmless in any case. |
| What if the machine is heard meanwhile? | It stays drained for the program's limit and 30 s, even under a new leader | Killing the program. Its command may be on its way already. |
| When may the leader be the one cut off? | When it misses more machines than it hears, or over 16 and over a tenth, and for 30 s after that | The existing test of a *wave*, which needs three machines. A leader that loses both agents of a small cluster would switch off all of it. |
| Does the parent's link count as evidence? | No | It shows only that the leader reaches other schedulers. So a cluster with one agent is never switched off. |
| How does the machine return? | As any unfit node does | An admin's `resume`. A program that cycles the power then mends the node with no person, and one that keeps falling silent stays out. |

Machines that were switched off count as missing, so one leader after another cannot take a cluster apart four at a time.
Waiting for the drain to be saved also proves that the leader still has its majority.

A share that was lost before the present silence keeps its fence. It may be on a machine that this one has replaced, which the program does not reach.

## Figures

| | Without | With |
| --- | --- | --- |
| From the cut to the second run, simulated, with a program of 10 s | 11 to 13 minutes | under 2.5 minutes, of which 2 are the node timeout |
| From the program's end to the second run, on real processes, three runs | | 0.13, 0.16 and 0.13 s |

The explorer's seeds from 137,438,953,472 let the program fail, succeed without saying so, or outlast its leader. Each of two planted bugs was caught within 15 seeds.
Five of the first 660 seeds failed, and none for the program: a `no_requeue` job now waits without end for a machine that never returns, and the explorer's owners did not yet cancel it.
That wait is the contract, so the test was wrong. They now cancel just the jobs that were started on such a machine, so any other that hangs still shows.

## What is left

- The program is trusted. One that exits with 0 while the machine runs lets two attempts overlap, until the fence.
- A leader that is paused between saving the drain and starting the program starts it on waking, however late. That can cost a job an attempt, but no right answer.
- A machine that may be running a `no_requeue` job is left on, so the other jobs of its agent wait for their fences.
- `tutti bench` runs no program and switches nothing off.

**Tests.** `scenarios/power_test.go`, `e2e/health_test.go`, and those seeds.
