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

Lending has not been profiled. Each borrower's visit lifts the lent room and drops the search's hints, and each preemptible start or end lays the idle room again.

Left open: passes with borrowers are not sampled, so the audit does not plan them again. Preemptible workflows do not borrow. Beyond the listed slots
the nodes count as taken at all times, which refuses far bookings that would fit between slots.

The explorer found that a job with admin priority displaced a tenant's hold (seed 3377699720528087). Those now never yield.
