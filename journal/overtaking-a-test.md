# Overtaking the test of a hold

## The problem

On busy real Slurm, coupling added 15 to 36 s to a workflow's median wait, and the ratio of the means was 1.21. The goals were 10 s and 1.05.
About 8 s were known to be at the gate, and about 8 in [testing a hold](testing-a-hold.md). While any cluster tests one, the workflow cannot move, and nodes that come free go to lower jobs.

## The least that it could be

A pilot starts at the main scheduler's next run, within 3 s: 2.2 s for the later of two. A scan must then show it running, and another must show that 6 s later, since Slurm saves its state only every 5 s.
A crash before that would kill a piece that had started. T follows by half a second. **That is 9 s, which no plain job pays,** and no command says when Slurm has saved.

## The options

Each row is `go run ./benchmarks/busy-slurm -seeds 96 -first 101 short`, with 4,263 workflows. Uncoupled, their mean wait is 77 s and their median 27 s.
Twenty seeds could not tell the rows apart. Even here two rows that differ by a trifle differ by up to 2 s, as the third row shows.
The switches are in the commits "Try ways to shorten a workflow's wait on Slurm" and "Try dropping an untested hold without the parent".

| Design | Mean, s | Median, s | Ordinary jobs' ratio | Points lost | Taken back |
| --- | --- | --- | --- | --- | --- |
| As it was | 80 | 47 | 1.07 | 1.22 | 0 |
| **What is not allowed, to bound the gain** | | | | | |
| No wait for Slurm to save a pilot | 74 | 42 | 1.06 | 0.96 | 0 |
| No wait for a pass | 73 | 41 | 1.08 | 1.17 | 0 |
| Nor for the plan of a higher job that is new | 68 | 35 | 1.05 | 0.98 | 0 |
| **At the gate** | | | | | |
| Date the pilot by its first call, and rest less between rounds | 81 | 49 | 1.07 | 1.06 | 0 |
| **Any cluster has the parent drop an untested start** | | | | | |
| A move, for any much better start | 79 | 47 | 1.06 | 1.16 | 0 |
| A first hold, for the same | 77 | 43 | 1.07 | 1.10 | 221 |
| Both | 78 | 44 | 1.08 | 1.07 | 244 |
| Both, but a first hold only while that cluster tests it | 78 | 43 | 1.07 | 1.12 | 0 |
| Both, but only if that cluster had set T | 75 | 43 | 1.05 | 1.08 | 217 |
| Both, but only for nodes that are free now | 73 | 40 | 1.04 | 1.10 | 76 |
| **Only the cluster that tests drops it, for nodes that are free now** | 78 | 44 | 1.05 | 1.10 | 0 |
| The same, with moves dropped by the parent | 77 | 43 | 1.06 | 1.16 | 0 |
| **Chosen:** any cluster tells of free nodes, and one that still tests drops a first hold | **75** | **41** | 1.03 | 1.08 | 0 |

No design had a late start. The last three also scan at once on a pilot's first call. By itself that takes 0.4 s off the 9.8 s from a reservation's beginning to the scripts, and the points at the gate from 0.44 to 0.41.

On seeds 301 to 396, which had no part in the choice, the mean fell from 73 s at the last release to 66 s, where the uncoupled mean is 70 s. That is a ratio of 1.04 and then 0.95. The points lost went from 1.2 to 1.09.
On seeds 1 to 20 it fell only from 66 s to 64 s, and ordinary jobs' ratio rose from 1.01 to 1.06, where on the 96 it fell from 1.07 to 1.04.

## Why that one

A hold on nodes that are free now needs no pass, so it can start at once. Dropping a test for any better start only begins another test.

If the parent drops a first hold by itself, every cluster may just have confirmed it. No client has then been told, but a new leader would have shown it, and the audit counts it as taken back.
So the parent only asks the bridges that have not confirmed, and one that has done so meanwhile says nothing. The test itself is unchanged, and the new hold takes it like any other.

**It costs** an attempt for each first hold that is dropped, which counts among `false_starts`, and one more look at each hold on each scan for its first 40 s.

## On real Slurm

Four traces each went to three pairs of real 128-node clusters for 36 minutes: one with Tutti, and two identical controls. Each trace had three cores of its own, which were 23% busy, but the host withheld 28% of their time.
The code was that of "Match each reservation with Slurm's once for a scan". The figures in brackets are the last release's on the same traces, from another day. A model wrote the harness, which is not in the project.

| Trace | Workflows | Mean wait, s | The controls' | Median, s | The controls' | Points lost |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 48 | 44 (57) | 44, 66 | 28 (37) | 20, 27 | 1.3 (1.1) |
| 22 | 53 | 53 (81) | 57, 43 | 36 (53) | 22, 16 | 0.5 (1.7) |
| 23 | 50 | 175 (146) | 167, 134 | 122 (98) | 120, 57 | 1.8 (1.0) |
| 24 | 56 | 70 (61) | 62, 54 | 50 (52) | 35, 27 | 1.6 (0.9) |

All 207 first promises were kept, and no workflow started after any T that it had been shown. A piece spent 8 s at its gate.

**These runs do not confirm the gain.** The pooled ratio is 1.10, where it was 1.21. But Tutti's own mean went only from 86 s to 85 s, and the controls' rose from 71 s to 78 s.
Two identical controls differ by up to a half, so four traces cannot show the 5 to 7 s that the simulator does.

## Wrong guesses

- We expected the blocked moves to matter most. The first hold does, since the parent moves nothing before it has promised.
- We expected that a bridge could do this alone. Half of the gain is from the cluster that has passed its test, while its partner has not.

## What stands in the way

Coupling still adds 14 s to the simulated median. Of those, 9 are the gate. Waiting for a new higher job's plan costs 6 s, and only backfill knows all that such a job needs.
