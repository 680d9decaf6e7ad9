# Outliving a lost node

## The problem

One lost node requeued a whole workflow. In the first workload below, twenty-hour workflows of 576 and 1,152 nodes threw away 97.6% of their work.
The goal was to outlive 99% of losses, with nine in ten replacements running within 300 s and all within 20 minutes, and to throw away at most 2%.

## Where a replacement comes from

Each figure is from one run of `tutti sim`, with failures that nodes announce. They are far more frequent than real ones, to have enough to count.

- **Mixed:** Harrowgate, from `gen --duration 3d --node-failures 6/h --backlog 10000`. The two workflows were added every 12 hours.
- **Packed:** one workflow for 20 days on 768 or 950 of 1,000 nodes, with ten failures a day. One-node jobs of 12 to 24 hours fill all the rest.
  The third runs for 60 days on 100 of 200 nodes, with two failures a day.

| Workload | Policy | Losses | Outlived | Within 300 s | Slowest | Thrown away | Utilisation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mixed | requeue | 54 | 0 | | | 97.6% | 96.24% |
| | next free node | 166 | 166 | 100% | 58 s | 0 | 96.54% |
| | 1 + n/2048 idle | 156 | 156 | 100% | 1 ms | 0 | 96.46% |
| | **1 + n/512 idle** | 140 | 140 | 100% | 1 ms | 0 | 96.65% |
| | the same, with prologs of 20 to 60 s | 171 | 171 | 100% | 88 s | 0 | 95.61% |
| packed, 768 | requeue | 63 | 0 | | | 98.2% | 81.85% |
| | next free node | 143 | 0 | 64.8% | one never came | 100% | 99.90% |
| | 1 + n/2048 idle | 173 | 173 | 100% | 112 s | 0 | 99.80% |
| | **1 + n/512 idle** | 172 | 172 | 100% | 2 ms | 0 | 99.70% |
| | the same, with prologs of 20 to 60 s | 172 | 172 | 100% | 60 s | 0 | 99.68% |
| packed, 950 | next free node | 147 | 145 | 99.3% | one never came | 1.5% | 93.66% |
| | 1 + n/2048 idle | 154 | 131 | 99.4% | one never came | 12.1% | 94.14% |
| | **1 + n/512 idle** | 183 | 183 | 99.5% | 14.9 min | 0 | 99.72% |
| packed, 100 | next free node | 20 | 0 | 57.9% | three never came | 100% | 99.17% |
| | **1 + n/512 idle** | 55 | 55 | 98.2% | 6.3 min | 0 | 99.41% |

Here n is the nodes of one kind that such pieces have, and utilisation is that of the largest cluster. A loss counts as outlived only if its attempt was never
requeued, so one replacement that does not come spoils all before it. That is why the first policy looks good at 950 nodes: it was requeued early, and its wait kept nodes idle.

We expected a full cluster to need spares. A mixed one does not, since backfill leaves 3% of it idle. A packed one does, and the first pool (commit 85e34dad)
was too small: a second node failed before the pool had been refilled. It also began at 128 nodes, and then at 64.

### Narrow pieces, and the order

A second reader tried narrower pieces, among jobs of 12 to 24 hours. Each figure is again from one run.

| Pieces, and their cluster | Pool from | Replaced | Within 300 s | Attempts lost | Utilisation |
| --- | --- | --- | --- | --- | --- |
| 16 of 200, among one-node jobs | 64 | 15 | 7 | 3 | 99.49% |
| | **8** | 28 | 28 | 0 | 99.03% |
| 8, 16 and 24 of 200, among jobs of up to 16 | 64 | 11 | 10 | 3 | 97.60% |
| | **8** | 20 | 20 | 0 | 97.15% |
| 8, 16 and 24 of 1,000, among one-node jobs | 64 | 14 | 14 | 0 | 99.66% |
| | **8** | 15 | 15 | 0 | 99.56% |
| 256 and 128 of 1,000, among one-node jobs, losing 1 to 4 at once | either | 26 | 17 | 0 | 99.83% |
| the same among jobs of up to 32, with prologs of 10 to 140 s | either | 40 | 37 | 0 | 98.80% |

So the pool begins at 8, in a kind of at least 64. It then costs at most 1.6% of the kind, and an eighth of what its pieces pay for. Nodes that fail together still miss 300 s
on a packed cluster: the slowest took 611 s. Covering four at once would cost this cluster 0.3 points more, and any number can fail.

One run of 128 nodes, on a cluster with many promised workflows, lost two nodes within 4 minutes. The next to come free were promised, so after 20 minutes it threw away 103 hours of work.
A run now waits for a tenth of the time that it has had, if that is longer.

The pool also broke the order. A piece of 64 nodes that was backfilled beside a reserved start of the other 136 took one of those, and delayed that job until its own end.
The audit missed it, since it takes the pool off the room that it expects. Now a run counts only once the entries that it overtook have started. That list is not saved: a new leader
presumes that it overtook every older entry near the front that could not have had its place. Giving the pool its job's present rank was simpler, but the owner of a wide run ranks last.

Three options were weighed only on paper. Spares inside each job cost as much for each job as the pool does for all. Stopping a lower job throws away another user's work.
Taking a node from a hold breaks a promised start.

### Nodes that fail together

That miss rested on one run, so [`benchmarks/outliving`](../benchmarks/outliving) now plays those loads with many seeds. We chose the rule on seeds 1001 to 1008. These are 2001 to 2010, of ten days each.
Every loss was outlived, and no work was thrown away. Each cell has the pool of one node, and then that of four.

| Load | Replaced within 300 s | After 20 minutes | Slowest | Utilisation |
| --- | --- | --- | --- | --- |
| `packed` | all 119; all 119 | 0; 0 | 0 s; 0 s | 99.87%; 99.57% |
| `wide` | all 101; all 102 | 0; 0 | 140 s; 140 s | 98.93%; 98.60% |
| `wide-promises` | all 103; all 103 | 0; 0 | 139 s; 140 s | 98.28%; 98.00% |
| `packed-bursts` | 265 of 305; all 306 | 0; 0 | 12 min; 0 s | 99.83%; 99.53% |
| `wide-bursts` | 286 of 310; all 314 | 19; 0 | 85 min; 147 s | 98.83%; 98.55% |
| `wide-promises-bursts` | 223 of 236; all 247 | 7; 0 | 112 min; 139 s | 98.26%; 97.95% |

For each of the 77 that were late, we counted the idle nodes at three times in its wait. For 65 there were none, and no other job started: more had failed than were idle, and the next job had yet to end.
The other 12 waited beside idle nodes, and all were in the load with promises, which a replacement may not break. Wide jobs make the wait long, since only two of them end in an hour.

So the pool is now 1 + n/128 up to four nodes, or 1 + n/512 if that is more. Four is a guess at how many share a chassis, and it is also the most that this load fails at once. A lost rack still waits for jobs to end.

It is no gain in node-hours. The three nodes cost 720 in each run, and spared the stalled pieces 90 to 160 with bursts, and none without. We took it since the goal is a bound on the wait, and a wait that runs out costs a whole attempt.

Pieces of 64 and 32 nodes still have a pool of one, and **miss the 20 minutes** with bursts. In `narrow-wide-bursts`, 95 of 99 were replaced within 300 s, and two took 92 minutes. Each time four had failed and two were idle.
Four idle nodes for them would be 4% of what they use, to save 10 node-hours in each run.

## A machine that only falls silent

A replacement must not run beside the old node's tasks, so it waits for the fence. The usual fence of 12 minutes misses 300 s every time, and a fence is only as short as the
outage of the schedulers that a job can outlast. So these pieces have one of the node timeout plus 80 s, and are frozen, not killed, by an outage of over 2 minutes.
The replacement is chosen and prepared as the node is given up, while the fence runs out.

In the full simulator, a piece of 64 nodes with prologs of 20 to 60 s lost 14 machines that died, were cut off or were paused. Each was replaced within 3.4 minutes. One of 16 nodes,
with no idle node kept for it, had 16 of 17 replaced within 300 s. On real processes, a script that was cut off started again after 202 s, in each of three runs.

| Option | Why not |
| --- | --- |
| Keep the long fence, and start at once unless the script was there | A live task still writes to the files that its replacement does. |
| Have the piece's other nodes vouch for one that cannot hear its scheduler | It would keep the ten minutes, but needs a second protocol of leases among nodes. It is the next thing to try. |
| Rely on `power_off` | Few sites have one. |

## One rule for the verdict

A share that is outlived *leaves* its run, and its end is then no fact of the run's. `jobspec.Cause` and `jobspec.Decide` did not change. A loss that cannot be mended
in 20 minutes is simply entered late. A script that fails near a loss has that loss as its cause, so asking to outlive nodes never turns a requeue into a failure.

All of a piece restarts with its script, since its other nodes run the old script's tasks. An owner's restart is the same path with no loss.
Changes are read with a command and never signalled, because any signal kills some script.

## What testing found

The simulator runs no steps, and both crashes were in what only a real script runs: every step of such a piece recursed without end, and `tutti pieces --print` panicked.
The explorer found a lost node that was charged less for the time that *other* nodes had been frozen. Its other alarms were its judges', which knew
nothing of a node that fails, returns and replaces another in the same attempt.
With prologs added, it found a replacement that started on a node which had been drained while it was prepared. A second reader restarted scripts 64 times on real processes,
and killed a leader, all of a cluster's replicas or a machine within half a second of each. No two starts overlapped.
