# A pass whose cost follows what could start

## The problem

A pass skipped entries only behind an instant at which no node of any kind was free. One idle kind removes every such instant, and so do twenty busy
ones. Every event then planned the whole queue on the loop that also sends heartbeats. Even with a wall, the walk read every queued item in order to skip it.

## The roofline

A start at the front needs the entries above it: 10 to 30 on Basalt, at about 0.5 µs each, and a copy of the classes that they touch, about 1 µs for each
thousand running jobs. That is some 20 µs. With 250 kinds, an end on one kind needs that kind's first few jobs, and no more. A queued item is 72 bytes, so
merely reading a million takes about 7 ms at 10 GB/s, which no pass can afford. Waiting parts near the front add 50 to 400 reservations.

Plain Harrowgate is at 60 to 110 µs a pass, three to five times that floor. Most of the rest is opening users' queues. Tied kinds are at 0.5 to 1 ms, because a wide
workflow that takes any node ties them together. Work that really spans kinds is at 2 to 5 ms.

## Options

**Plan connected kinds apart.** The first idea, and enough for tied jobs. Rejected on paper: one job that takes any node joins them all, and a real queue always has one.

**Plan on a snapshot in the background.** It protects heartbeats, but a million jobs take seconds, and a start may rest on a state only 100 ms old.

**Cut each lot by itself, and prove each start.** Chosen. The line holds only reservations that a whole plan would make too, so a start in it is never too late.
It is the true start if the entry would take the same nodes whatever the entries that were left out have taken. An entry for which that is not sure is left out too,
and remembered as a *risk* of so many nodes from a time on. So cuts are a matter of speed alone, and a bad choice costs a second try. The test makes 9,600 passes
with every kind of cut, and compares the starts and their nodes with the reference planner's. It passed at the first run and through each change of policy below.

## What each change gained

CPU in passes for one simulated hour, in seconds, on a busy machine. "20" and "250" are tied kinds with some idle. "Mixed" has 20, and 30% of the work spans them.

| step | 20 | 250 | mixed |
| --- | --- | --- | --- |
| cuts, risks, the index, one caution for the cluster | 53 | 147 | 31 |

The later steps were timed by the pass, in µs:

| step | 20 | 250 | mixed |
| --- | --- | --- | --- |
| the same | 4,000 | 6,500 | 4,500 |
| a pass only for the lots that an event touched; close a lot once nothing fits on it | 1,300 | 2,200 | 4,200 |
| caution plans a prefix in full, instead of more of each lot | 520 | 950 | 4,000, half of them unfinished |
| cut all lots where the plan is dense, if many entries span them | 520 | not run | 2,400 |

A step function for each class, by itself, on 8,000 jobs:

| queue | one table | a column for each class |
| --- | --- | --- |
| one class, 24,000 jobs | 31 ms | 30 ms |
| two classes, 24,000 jobs | 42 ms | **52 ms** |
| 20 kinds, tied | 14 ms | 7.7 ms |
| 250 kinds, tied | 36 ms | 7.2 ms |
| 250 kinds, a third take any | 304 ms | 232 ms |

Two classes lose the scan that kept both counts in registers. We took that, because a pass now also copies only the classes that it changes.

## Wrong guesses

- **That tied kinds would need no caution.** Printing each failure showed one cause for nearly all: a wide workflow that takes any node, among the first hundred entries.
  Lots were closed before it came, although nothing above it had been left out. Planning more of every lot was the wrong cure, and planning a prefix was the right one.
- **That the walk was the cost.** With kinds it was the sheer number of open lots: each kind that is draining looks as if something could start until its own first job is seen.
  Only not looking at kinds that nothing has happened to cured that. The price is that a start which is due only to a change of rank may come 4 s late.
- **That skipping far reservations by a horizon would be cheap.** On paper, day-long jobs at the front run across any useful horizon.

## The job that passed its owner's earlier one

At 37c61f1, loading 350,000 jobs on 40 kinds once failed its own audit. We played `benchmarks/kinds long` on that version again, on a crowded machine, and read
the agents' and the scheduler's witnesses. The loading took 20 minutes, and Basalt had 919 leaders in 27. Of 15,110 jobs that ran, 380 had lost their first start.

Among the jobs that sampled passes describe, seven times one started 64 to 282 s before its owner's earlier one, which wanted the same nodes for no longer. **It was a real breach of promise 4,** since nothing had
failed but the scheduler itself. In all seven the earlier job ran at its second attempt, so the planner had already started it once. Some 900 batches took
over a second, so leaders fell one after another, and a start that none could deliver in its 4 s was lost. That job then had to win its nodes again.

So the cure was the cheap pass. `TestJobsKeepTheirOrderWhileALongQueueLoadsAndLeadersChange` checks that a single change of leader loses no start. An outage of over 4 s still can,
and [the audit](../docs/audit.md) excuses that only near a recorded fault.

## Fewer appointments on `hundred`

The count was of every workflow that started while the site was up, and 37c61f1 was up for longer: it loaded more slowly, and took seconds to give the final listing.

| seed | version | before zero | in the trace's 12 s | after its stop | the last start, s |
| --- | --- | --- | --- | --- | --- |
| 831 | 37c61f1 | 42 | 55 | 41 | 16.2 |
| | ours | 40 | 50 | 0 | 11.9 |
| 832 | 37c61f1 | 57 | 37 | 48 | 22.1 |
| | ours | 43 | 67 | 16 | 12.3 |
| 833 | 37c61f1 | 31 | 58 | 24 | 15.2 |
| | ours | 24 | 57 | 1 | 12.3 |

## A million jobs that span kinds

The first run of `million-mixed` failed: four listings got no answer. One with over 64 queued jobs waits for a plan of the whole queue, and a job that can take
any of 250 kinds costs 0.1 to 0.5 ms there, so the plan would have taken minutes. It now stops reserving after 4 million looks at a lot, and the rest
get the rough estimate that a single job's status already had. A queue of one kind needs a look for each job, so its plan is still whole.

We first allowed 16 million, at the 50 ns that a look costs near the front. Deep in a plan each one misses the cache, and costs ten times that.

`hardest` adds 10,000 users in 500 accounts, 1,000 urgent workflows, begin times and a node failure each second, and ties only 30% of the work. It lost a listing too, on a
cluster of two kinds. While a node is absent, each entry is also tried with a loan, which searched the plan from now on, and that counted as one look however far it went. So the plan
took time as the square of the queue. A search now counts the windows that it checks, and loans remember where they are used up. A listing behind 100,000 jobs fell from 3.5 s to 0.7 s.
A slice of a pass also ends after 8 ms by a real clock, in case the count is wrong again.

These are the p99 times in ms of three runs each on 32 idle cores, with 12 or 20 s of trace. The first three are at 735d5c7, and the others at 36e11ca. None had a needless election.

| load | workflow answers | status |
| --- | --- | --- |
| `long` | 15, 17, 12 | 7, **40**, 11 |
| `mixed` | 11, 18, 13 | 14, 24, 11 |
| `million` | 15, 12, 14 | 11, 9, 11 |
| `million-mixed` | 18, 10, 15 | 17, 9, 13 |
| `hardest` | 21, 25, 34 | 21, 24, **39** |

We did not find the cause of the two misses. The status of a job with a priority still waits for a whole plan, which took up to a second.

## Winning back the simulator's CPU

| change | `cpu-plain` | `cpu-urgent` |
| --- | --- | --- |
| before, on a crowded machine | 8.1 | 29.6 |
| the audit works out each run's end and kinds once, and sorts once for each start | 7.8 | 15.3 |
| entries share their family's lists of classes, and keep one need inline | 8.4 | 15.4 |
| `GOGC=400`, for which 256 MB that are never touched now stand in | 6.5 | 11.6 |

The rows were taken at different loads, and the third shows nothing through that noise. It was kept for its memory, which is 1 kB for each job that can take 250 kinds. Half of the urgent hour was the
audit, where an older profile had shown a fifth. On idle cores, in turn with 37c61f1 and on seeds 841 to 843, the plain hour then took 4.8, 4.7 and 4.5 s against 3.7, 4.0 and 4.2, and the urgent one
8.3, 7.9 and 8.8 against 7.1, 8.6 and 8.1. With two threads on a crowded machine the plain hour lost by more, 5.5 against 4.5 and later 5.7 against 3.3.
Surveys, which 37c61f1 did not have, took 0.4 s in that last pair, and passes 2.1 s against 0.9. We did not find why.

## What is left

With 250 kinds and a third of the jobs able to take any, one search costs about 50 µs, and a slice plans too few entries to reach a job that is deep in the queue. The
pass then goes on from a copy for 100 ms. If that is not enough, and the queue keeps changing, such a gap stays empty. Nothing starts out of order.
