# Jobs that wait outside the queue

## The problem

Arrays with a throttle, dependencies and holds all ask one question: may this job compete for nodes yet? The parent and the
children both have to answer it, through failovers, and plain jobs must not pay for it.

## What we do

Package `lobby` answers it for both. A job that is held, dependent or a task has a ticket in its own row, and is in the queue
exactly when that ticket is open. So a standby, which follows the job rows alone, queues the same jobs as its leader. Rows of
the lobby's own would have had a new leader take thousands of jobs out of the queue again. That was judged on paper, not built.

A throttle lets only so many tasks into the queue, where they stay until they have ended for good. The planner knows nothing
of it. A promised workflow and a requeued task count without any rule of their own.

Who awaits whom is not saved. Each leader rebuilds it from the tickets and each session asks again, so there is no recovery
path but the usual one. A chain falls 1,000 jobs to a batch, and a new leader finds the rest of the way in the archive.

A plain trace of three hours with 40,000 queued gave the same record, byte for byte, at 7725075 and at its parent.

## Cycles

Ids are consecutive, so a job could name an id on another cluster before it is given out, and that job could name the first.
Three ways to rule it out were weighed, and only the last was built:

| option | trouble |
| --- | --- |
| the client checks that the job exists | curl does not |
| the other scheduler refuses a job that is younger than its dependent | two groups' clocks differ by more than the time between two submissions |
| the submission waits until the other scheduler says how many ids it has given out | it is unavailable while that scheduler or the parent is |

The wait did not show in a command: 15 ms against 14 ms. A "no" is held back until the scheduler has committed a write, because
a leader that has been replaced would not know of the newest ids.

A chain of 10,000 fell in 0.11 s within one cluster, and in 10 s when every link crossed schedulers, which costs a commit for
each. The slowest status answer meanwhile took 25 ms.

## No singleton

Slurm's `--dependency=singleton` waits for the owner's earlier jobs of the same name. Within one scheduler it could be turned into
`afterany`. But such jobs may be on any cluster, or be hetjobs at the parent, and a script that names no cluster does not choose.
Every submission would have to ask all the schedulers, and two at once could each miss the other. Keeping to one scheduler would
silently run together what the owner meant to keep apart. So it was refused, until [a way was found](mending-chains.md).

## A cancelled workflow has not ended

The parent archives a cancelled workflow at once, while its pieces may run on. That would start dependents beside them, and
overrun a throttle. It now keeps a small row until every cluster has said that nothing is left.

The explorer could not tell: with that row taken out, 10,000 seeds passed. Simulated jobs die at once unless they are cut off,
and a cancel, a cut and a waiting job hardly ever met by chance. Some seeds now arrange it, and the bug falls at seed 149.

## A large ensemble has to be paced

The wrong guess was that an array of 20,000 workflows is no worse than 20,000 submissions. Those are paced by the wait for
their answers. The array's tasks all asked at once. We saw it because another submission in a benchmark took 7.7 s.

Each row below is one run of `tutti bench` on Harrowgate, on a machine with a load of 36 to 78 on 32 cores. The ensemble has
20,000 workflows of 1 + 1 nodes and one second, and another user submits 90 workflows to other clusters.

| variant | other user's answers, p50 / p90 | workflows started in 19 s | the same with the parent's leader killed after 1 s |
| --- | --- | --- | --- |
| 20,000 separate submissions | 29 / 1,098 ms | 5,773 | |
| an array, not paced | 724 / 1,653 ms | 90, so none of the ensemble | |
| 256 tasks in their first round at once (ed7586c) | 10 / 80 ms | 10,246 | 1,290 |
| 256 tasks in any round at once | 10 / 34 ms | 9,387 | 9,866 |

Pacing first rounds was not enough, since a new leader begins the rest together. The last variant is the one in use.

## A hold that comes too late for an attempt

A hold on an array used to pass over the tasks that had begun. On separate machines, one of those was requeued, and started 3 s
after the hold had been answered. Slurm's manual says that a hold leaves a running job alone, and holds it if it is requeued.
We now do that: the task's ticket takes the hold at once, and the task keeps its turn until the attempt is over. The audit had
excused every later attempt of such a task, and no longer does.

Slurm also accepts a hold when nothing named is still waiting. We still refuse it. A job whose start is ordered would otherwise
start just after a hold that was answered, and the refusal tells its owner that only a cancel will stop it.

## Raising a promised workflow

At first a new priority only ranked the parts afresh. A scenario showed that the raised workflow still started after a lower one,
because a move takes no nodes from a hold. Teaching moves to displace would have changed the most delicate part of the pass. So
the raised workflow gives up its start and agrees another, but only if a lower one is promised an earlier start on one of its
clusters. The price is that an admin's act can, rarely, make T later.

## What the explorer found

| seed | finding | change |
| --- | --- | --- |
| 2746, 10953 | A workflow that may not be requeued started in part, and failed. The audit wanted a failed run. | The audit was wrong, and has a rule and tests for this case. |
| 21377 | A hold took effect and its answer was lost. The job was released and started, and the retry was refused, which says that nothing changed. | That refusal counts as unknown after a try in doubt, and the parent never serves an update twice by itself. |
| 25038 | A workflow was held while a cluster changed leader, and its part kept a reserved start there for 5 s. | Each new session withdraws such parts. |

The seeds are those of the commits that fixed them. Later workloads differ.
