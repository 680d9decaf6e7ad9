# Reservations are counts in the plan, which preemptible jobs may cover

| Option | Verdict |
| --- | --- |
| Named nodes, as a maintenance window has | A lost node is lost to the slot, and each window adds lots, which slow every search. |
| A booking with a placeholder job | A hold has one owner and one start. It cannot be shared, lent or started twice. |
| Room by count, of which only the idle part is laid in the plan | Chosen. Tenants evict with the urgent jobs' code, and the right is the bookings'. |

The parent sends each cluster its whole set, so no failover or restore leaves one behind. The client turns a time zone into shifts, so the
state machines read no zone files. Idle nodes are charged, or a reservation would be a free way past the queue.

Four simulated hours of two full clusters, with a quarter reserved. Six workflows each want all of that. In the last row half the jobs are preemptible, with a grace of 30 s.

| | busy, 2 × 64 nodes | worst wait | busy, 2 × 4,096 | worst wait | time to simulate, one run |
| --- | --- | --- | --- | --- | --- |
| no reservation | 96.4% | 2,112 s | 96.8% | 1,630 s | 2.5 s |
| reserved | 76.5% | 0 s | 78.1% | 0 s | 2.8 s |
| reserved and lent | 98.1% | 33 s | 99.9% | 33 s | 9.1 s |

In a profile of the last row, 28% goes to lifting the lent room at each borrower's visit, and 26% to laying the idle room again after preemptible starts and ends.
A tenant's hold counts the others again, which takes 0.4 ms with up to 2,048 running.

Preemptible workflows do not borrow. A workflow starts by a promise, and one on lent nodes would either be broken by a tenant or make the tenant wait.
That costs little where ordinary jobs are preemptible too. On Harrowgate, a quarter of two clusters was reserved and never used (`gen --preemptible 0.4 --duration 6h --seed 76`, at 76540f32).
They were 98.6% and 98.1% busy. With only the workflows left preemptible, they were 76.7% and 74.9%.

Left open: beyond the listed slots
the nodes count as taken at all times, which refuses far bookings that would fit between slots.

The explorer found that a job with admin priority displaced a tenant's hold (seed 3377699720528087). Those now never yield.

## What a second reader, also a model, found

**A short slot overbooks the plan, and other code took that for failed nodes.** So whoever could reserve could break earlier promises: a hold was not armed
for a firmer one's sake, an urgent one was never cleared, and a booking that had lost its holds in an outage failed. To lay only what is free would end that,
but the slot would lose its claim to the first nodes that come free. Those places now lift the short slots. A short slot also prefers lots
that come free before its end, since it once left reserved nodes of another lot to any job. Seeds that mix reservations with windows or bookings showed all this.

**A slot of 1 s in every 10 minutes** closed a cluster to all longer jobs, for 0.28 hours of allowance a node. Each now counts as an hour, or its period.

**The audit had skipped reserved clusters and capped owners.** It now takes a slot as it does a window, plans sampled passes again with their lent room,
and works out from when no cap can have held a job. Those rules found nothing in about 5,000 seeds.

**Answers of 3 to 6 s in one outside check** were blamed on lending, wrongly: that load has no borrower. About 40 processes and their scripts had four shared cores, in a storm of listings.
In the same seconds a cluster with no reservation took 1.6 s, and so did refusals for rate, which reach no state machine. The parent, whose answers wait for its clusters, took twice that.
Under `perf`, reservations and caps were 14 of 7,314 samples, and no answer was late. That run saw each script's end 1.8 s late, and broke three other rules. The same binary without `perf` broke none.
