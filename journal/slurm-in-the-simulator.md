# Slurm in the simulator

## The problem

On busy, real Slurm a workflow waited up to twice as long as its slower piece did alone, and nothing could tell two designs of the bridge apart.
A real run takes 36 minutes, and two identical clusters with the same arrivals differ by a quarter in that wait. The explorer's model of Slurm had no fair-share, planned exactly, and could not hold a deep queue.

## The options

| Option | Result |
| --- | --- |
| More real runs | At that noise, a difference of 5% needs dozens of pairs of runs. Jobs of hours need days. |
| Real Slurm on a faster clock | Not built. The bridge's and Slurm's fixed times, which are much of the cost, would all have to be scaled, and real daemons give no two runs alike. |
| Tutti's own planner as a stand-in | Not built. It plans exactly and at once, and the bridge's trouble is with plans that are coarse and old. |
| **One model of Slurm's own algorithms, for the explorer and for `tutti sim`** | Chosen. The real bridge and the real pilots' logic run on it. |

The nodes and settings come from the `slurm.conf` that the site file already names, so there is no second description to keep.

## What had to be right

The rules were read in Slurm 22.05.8's manual and source, and written afresh. None was fitted to a run's outcome. Only the times in `costs.go` are measured.

| Rule | Why it matters to a bridge |
| --- | --- |
| Backfill takes running jobs' ends in batches that double in length, and rounds its table to `bf_resolution` | Plans are late, and jump between passes. |
| It heeds reservations only at the time that it tries | Short jobs are planned into holds. |
| Its table holds `bf_node_space_size` records | With long jobs a pass can end before its depth. |
| It yields after `bf_yield_interval`, and any change of a reservation then ends the pass, even with `bf_continue` | This is how a burst of workflows cuts everyone's backfill. |
| The main scheduler stops at the first job whose nodes are busy, and runs at most each `batch_sched_delay` | A plain job starts within 3 s, or else at a pass. |
| Fair Tree gives a user a rank, and only each `PriorityCalcPeriod` | Users leapfrog, so a job's plan can slip with no hold in its way. |
| Nodes are chosen by best fit among consecutive ones | It decides which plans meet. |

One guess was wrong. We had every job's end run the main scheduler at once. But `sdiag` counted 9 words of an ended epilog for 85 ends: with no epilog, a plain end only queues it.

## Its plans beside real ones

We took `squeue` on a busy cluster just after each of four passes, and had the model plan the same queues. Of 1,995 plans, 1,548 were for the same second, and 1,868 within a minute.
Few had the same nodes, since one early difference moves all that follow. Jobs end and ranks change between a pass and the listing, which explains some misses. We did not trace the rest.
`TestBackfillPlansMuchAsARealSlurmDid` keeps this.

## Whole runs beside real ones

Each trace went to three pairs of real 128-node clusters for 36 minutes: one with Tutti, and two that got each piece as an ordinary job. About 550 jobs were pending on each, with limits of 4 to 20 minutes.
The bridge was the one from before [the test of a hold](testing-a-hold.md) changed. The cores were shared with builds and tests, and were about 90% busy. A model wrote and ran the harness, which is not in the project.
The simulated figures are means over six seeds of the simulator for plain jobs, and four for Tutti, with the range in brackets. Traces 5 and 6 were simulated before their real runs had ended.

| A workflow's mean wait, s | Plain, real | Plain, simulated | Tutti, real | Tutti, simulated |
| --- | --- | --- | --- | --- |
| trace 1 | 28, 39 | 36 (31 to 43) | 54 | 45 (41 to 48) |
| trace 2 | 32, 29 | 37 (27 to 57) | 94 | 58 (50 to 72) |
| trace 3 | 100, 72 | 88 (73 to 103) | 83 | 91 (86 to 96) |
| trace 5 | 58, 38 | 43 (30 to 53) | 48 | 54 (45 to 62) |
| trace 6 | 43, 38 | 34 (21 to 42) | 60 | 49 (45 to 57) |
| all five | 48 | 47 | 68 | 59 |
| trace 4, behind 150 more jobs | 859, 924 | 854 (811 to 905) | 921 | 886 (851 to 938) |

[The manual](../docs/simulator.md#its-error) has the other measures. The control agrees within its noise. **With Tutti the model is 12% too kind,** nearly all of it from trace 2, whose real run gave 15 holds up against a simulated 3 to 10.
Five runs cannot say whether that is chance. Crowded cores slow a real bridge, and computing takes no time here, so some bias is likely. The model also misses a sixth of the calls, since it does not count the reaper's or the pilots'.

The ratio of one run means little. Against one control these five real runs gave 0.83 to 2.92, and the second control gave 0.66 to 1.37. The simulator is as chaotic, but its seeds are cheap.

## At 6,000 nodes

A real controller had 24,000 pending jobs, `bf_continue`, `bf_resolution=600` and `bf_yield_interval` of 1 s. Backfill took 7 to 12 ms for a job there, and about 1 ms on 128 nodes, from which the model's times come.
Then 150 workflows came at the top rank. The real nodes were cloud nodes that never wake, so no piece could start there, and the two traces are only alike in their distributions.

| In the next four minutes | Real | Simulated |
| --- | --- | --- |
| passes of backfill, and their mean depth | 7, 177 | 7, 163 |
| reservations changed a second | 2.3 | 3.0 |
| calls a second | 9.5, with about 1.6 of others' | 9.9 |
| workflows that got a start | 127 | 143, of which 15 had begun |

## Its speed is the bridge's

Two hours of 7,200 nodes and 30,000 pending jobs take 8 s of CPU uncoupled, though there the widest jobs ran first and so were few. The burst above took 105 s for its four minutes, and the real bridge took 79% of a core.
On 128 nodes, 36 minutes take 13 s, of which the model is under a fifth. About half is `completePlan`, which the bridge runs on every scan. **So a day at full size takes hours, until the bridge is cheaper.**
We took no short cut, such as skipping scans that show no change, since the simulator is to judge the bridge as it is.
