# A bridge that a large cluster can afford

## The problem

At 6,000 nodes and 24,000 pending jobs the bridge and its commands took 93% of a core, and made 7 calls a second on the controller.
Of a burst of 150 workflows at the top rank, 59 were promised in four minutes. Meanwhile everyone's backfill fell from a depth of 500 jobs to 135.

There were three causes.

1. **Every change was followed by a scan,** and the pulse is a change every 2 s. So the rest that a slow Slurm was meant to get never came.
2. **Each scan was planned node by node.** A guess for one pending job sorted an entry for every node, and there are up to 128 guesses.
3. **Any change to a reservation ends a pass of backfill** at its next yield, even with `bf_continue`. A pass takes about 7 s there, and the bridge changed 3 reservations a second.

## The options

| Option | Result |
| --- | --- |
| Ask Slurm only for running jobs and our own | Not built. In 22.05 `squeue` fetches every job and filters them itself, unless it is given one user or one id. |
| Search by rows of neighbours that have the same jobs | Chosen. On 10,000 nodes a scan is sorted out in 38 ms instead of 221, and a quote takes 5 ms instead of 14, on busy cores. The simulator's figures did not change in any digit. |
| Rest for ten times as long as the last scan took | Not built. One stall of a small cluster would then blind the bridge for 20 s. |
| Rest by the size of the scan: 0.7 ms for each job and node, up to 20 s | Chosen. Clusters of under 2,800 jobs and nodes are served as before. A pilot that starts or ends is still watched closely, and the pulse needs no scan. |
| Change reservations with each scan | Not built. A batch every 20 s would cut about four passes in ten. |
| Change them just after a scan that shows a finished pass | Chosen. The next pass is then at least 10 s away. |
| Queue pilots as ordinary jobs, and reserve nothing | It costs Slurm least, but [workflows wait longer](queued-pilots.md). |

A partner keeps an undecided hold for only 8 s, and cannot wait for a lull. So a first hold that is far off is answered at once, and its reservation is made in the next lull.
That is safe because nothing is promised until the reservation has stood for 6 s. A move is offered only in a lull, unless its start is near.

The price is time to a promise: up to one rest for the job that shows the owner's priority, one wait for a lull, and one more rest.

The bound on holds went from 128 to 256, since a burst of 150 could not otherwise be promised.

## On real Slurm

This is one run on a real controller with 6,000 nodes and 24,000 pending jobs, on a machine with about seven runnable processes for each core. The earlier run was on other, also crowded cores.

| | Before | After | Goal |
| --- | --- | --- | --- |
| of a burst of 150, promised in four minutes | 59 | 150, after 118 s at the median | all |
| the bridge and its commands in that burst, of a core | 93% | 68% | 10% |
| the same with 300 workflows an hour, and with none | | 27%, 11% | |
| calls a second in the burst, less the 1.6 of others | 7 | 7 | 2 |
| backfill's depth in the burst | 135 | 233 | 450 |

**Only the first goal is met.** In the model, on 1,000 nodes with as slow a pass, the depth stayed at 500 with 3.8 calls a second. We did not trace the difference, but have three leads.

- One scan costs about 2 s of CPU, which alone is the 11%. The driver makes a map of some 30 fields for every job, and did not change.
- Moves made 1.3 reservations a second, and each batch brings a scan. The model's burst had hardly any moves.
- A starved controller took up to 18 s for a pass, and a lull comes at the latest every 80 s whether or not one is under way. With 300 workflows an hour the depth was only 101, though reservations changed once in 20 s.
