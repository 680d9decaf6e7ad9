# A pass sees all of a change, or none

**The problem.** A cancel or an update named one job, so a scheduler planned between the calls of one command. Testers, which are models, saw `scancel` run the jobs
that it was cancelling, `hold` start one, and `release` start the last first (bugs 078, 445, 446 and 447). The client had grown 423 lines that guessed the queue's order,
and each guess had a counterexample. Inside a scheduler the same happened to the dependents of one end, and to workflows that waited to ask.

## One scheduler

`Change` takes many ids. The lobby saves them as a *sweep*, and does 256 jobs in a batch. Each slice saves a row with its refusals, so a new leader goes on, and a retry gets the same answer.

| Option | Result |
| --- | --- |
| All in one batch | Not built. At about 40 µs a workflow, 100,000 would stop heartbeats and gos for 4 s |
| Stage entries unseen, and publish them together | Not built. Publishing is itself a step for each entry, unless every part of the planner learns of versions |
| A barrier at the best rank in the change | Not built. Fair-share gives a job no rank until it is queued, and taking one out changes its owner's other ranks |
| **No pass while a sweep is midway** | Chosen. It needs nothing of the planner |

The cost is that other starts and quotes on those clusters wait for the sweep. So after one of several slices the next waits as long again, up to 1 s. Armed starts, gos and leases do not wait.
The parent brackets its messages to each cluster that a change touches. A cluster heeds that for 1.5 s unless it is repeated, so a dead parent cannot stop it.

**A wrong guess.** A sweep first counted as midway once it had changed a job. The first job's release then left the parent ahead of the bracket, and a short job took its nodes.
`TestAClusterSeesACancelOfManyWorkflowsAsOne` found it.

## Several schedulers

A cancel on one meets dependencies and frees nodes on another. So a first round makes the named jobs *stay*: they keep their places and promises, and get no new start. It holds nothing, and lapses after 15 s
of a leader's own running. A release is made in the first round, and the second lets its jobs start.

| If a scheduler is silent | Why not |
| --- | --- |
| Cancel the others' jobs anyway, as before | Its named dependents start when it returns |
| Have a first round carry itself out when it lapses | A paused scheduler gets that round late and cancels, after the others have abandoned theirs |
| Have schedulers pass the cancel on, ahead of the ends | It is exact, but any cluster could then cancel any job of the site in a user's name |
| **Cancel nothing, and say so** | Chosen. The user can still name the others alone |

A scheduler may also fall silent between the rounds, and no number of rounds closes that gap. So a lapsed cancel is remembered for 10 minutes, and if a job that its dependents await is cancelled meanwhile, so are they.
What is left there: a named job that merely queues may start after the lapse, and a dependent after an outage of more than those 10 minutes. The command has then failed, and named it.

## Checked

The explorer has seeds for it, from 6,291,456, and catches three planted bugs with them. The outside check cancels chains of dependents. With the first round made useless on purpose, its rule did not fire at
first, since all schedulers had the second within a moment. It now also plays a client that stalls between them. That build then failed 7 of 24 checks, and the sound one none of 42, under the plan `single`.

## A second reading

Another model read the change, and each of these had a test that failed.

- **A lapsed cancel first marked its dependents for good,** and any end but completion then cancelled them. So a command that had died, or even abandoned its cancel, cost the user a clean-up job days later.
  The exact cure would carry the cancel's key in every end that it causes, through cascades and archives. We bounded the memory instead, and count only ends that are cancellations. No job's row is touched.
- **The guard on dependents missed arrays.** Their tasks join the queue after the end has been passed on. Ten such arrays a second, on a disk of 100 ms, stopped all starts for as long as they came.
- **Sweeps went first come, first served,** so an admin's cancel waited behind up to 1,024 of a user's. Users now take turns.
- **The client's patience grew with the number of ids,** though one may be an array. A cancel of 30 arrays of 20,000 takes 15 s, and `scancel` allowed 8. It now waits while the scheduler answers status calls.
- **`ChangeInOrder` and its orders were gone,** though the manual had named them. They are back in 90 lines: the jobs stay while the caller's own calls are made.

That cancel of 600,000 tasks kept another job waiting for 12.6 s, which is the design's cost. A promised start needs no pass, and was kept through a sweep of 24 s with either leader killed.
We guessed that changes and dependents in turn could stop passes for good. They cannot, since a batch always ends between the two. Changes at the parent and at a cluster, timed to cover each other's rests, were not tried.

Pacing workflows with alternatives was measured on real processes and three cores, one run each. With room for 2,000 of 3,000, none was passed either way, and the last started after 0.9 s unpaced and 1.7 s paced.
With room for 6,000 of 9,000, 2,280 of the first had not started after 15 s unpaced, and all had after 10 s paced. The simulator shows harm only with a narrow link, where [a larger crowd still fails](bugs/bug-1423-narrow-link.md).

## Measured

The commands, on real processes with three replicas, all on three cores of a busy machine. The jobs are separate, and queue behind a running one. Each figure is from one run, in ms.

| Jobs | `hold`: afbd277e, now | `release` | `cancel` | Slowest status call meanwhile |
| --- | --- | --- | --- | --- |
| 1 | 17, 14 | 21, 22 | 18, 15 | 1, 1 |
| 100 | 86, 20 | 105, 22 | 72, 22 | 5, 6 |
| 50,000 | 10,624, 1,283 | 9,297, 1,293 | 10,910, 1,964 | 106, 58 |
| 100,000 workflows, now only | 3,908 | 5,355 | 5,921 | 453 |

## Higher work that is not yet in the queue

- **Many dependents.** Passes waited 1 s for them, so that no stream could stop all starts. They now wait for all, and the stream is stopped at its source: after 1 s of backlog, new dependents are asked to come again.
  An end that can let nobody in, since each dependent awaits more, stops no pass.
- **Alternatives.** A workflow that waits to compare them is queued as its first combination, and so can be paced like any other. We did not expect that to help bug 1528, but none of 600 tasks now takes its second alternative, where a third did. Of 1,400, one piece in a hundred still does.
- **A dependency that ended elsewhere.** Every submission now asks first, unless that end is already awaited. One probe covers up to 2,000 dependencies of a batch, so 500 jobs take two. It costs a round trip, or 1 s while that scheduler is silent.

## Two neighbours

- **Drains and windows** are saved at once, and acknowledged when nothing is starting on their nodes. Until then the answer is `unavailable` each second, which already meant "it may have been made". The commands' own polling has gone.
  Both judges lost their allowance for starts after the answer.
- **Memory.** A lower limit on combinations would have left a million plain workflows, or a few thousand with 2 MiB of scripts each. One estimate of bytes now covers those and dependencies, with 2 GB for a user, which still takes a million ordinary jobs.
  The largest array of 64 combinations falls from 20,000 tasks to about 7,600. Many users together can still take more.
