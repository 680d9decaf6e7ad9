# The performance page, before it was cut to one commit

This is that page as it stood at 767dc822. Its figures came from some twenty commits, which it names. [The present one](../docs/performance.md) names one, and points here for the methods of the rest.

A cell gives the median and range of its runs, and misses are in bold. 1eb30806 is the last release, and afbd277e the one before.
Commands are in [`benchmarks/`](../benchmarks), and the commit is 82c7c659 unless another is named. [Forecasts](../docs/forecasts.md) has their accuracy.
Only the figures at c261a5a2 and e8b8a5b4 include fixes made since the last release. All others were measured before those fixes.

A *wait ratio* is workflows' mean wait over their slowest piece's as an ordinary job. Unstarted jobs count with their wait so far. *Points* are of utilisation, lost beside that uncoupled run.

## The target

Three facilities, 17 to 45 ms apart, have 25,000 nodes. These need prologs of 10 to 140 s, fail at 4 in 1,000 node-days, and 1% are sick.
`coupling target` simulates six saturated hours, here at c261a5a2 on seeds 5301 to 5305.

| measure | goal | result |
| --- | --- | --- |
| wait ratio | 1.0 | 0.999 (0.98–**1.01**) |
| started by their first T + 5 s | 99.9% | 17,992 of 17,996 |
| points on all nodes | 1 | 0.4 (0.1–**1.5**) |
| on the worst cluster | 1 | **1.5** (0.9–2.1) |
| median notice after ten minutes' wait | 60 s or more | 138 s (136–163) |
| median error of the first T | 300 s | 261 s (253–**440**) |
| [urgent workflows' wait](why-the-figures-miss.md#urgent-work-across-facilities), six an hour, in other runs at 09a040d1 | grace, prolog and 5 s | all of 95 |
| at 45 an hour | the same | **81 of 84** |

Chance alone moves the ratio by up to 0.05, and a cluster by two points. The smaller clusters also pay about 0.6 points for spares.
The first T is late because tiny workflows are promised from far off, which shortens their waits. [The journal](why-the-figures-miss.md#the-target) has the experiments.

## One site, without prologs

These are `coupling`'s other loads. Harrowgate has 10,000 nodes, and is played at c261a5a2 on the same five seeds:

```sh
tutti gen --duration 3d --seed 5301 -o t.jsonl
tutti sim --trace t.jsonl --out run
```

| measure | goal | result | 1eb30806 |
| --- | --- | --- | --- |
| wait ratio | 1.0 | 0.96 (0.89–**1.09**) | 0.93 (0.92–1.005) |
| from 256 nodes | 1.0 | **1.04** (1.01–1.08) | 1.04 (1.01–1.07) |
| new ordinary jobs' wait, over uncoupled | | 0.92 (0.90–0.94) | 0.92 (0.91–0.92) |
| points on all nodes | 1 | 0.36 (0.10–0.44) | 0.33 (0.02–0.52) |
| on the worst cluster | 1 | 0.50 (0.48–0.96) | 0.55 (0.45–0.70) |
| notice | 60 s or more | 197 s (120–343) | 284 s (146–468) |
| error of the first T | 300 s | 297 s (200–**359**) | 354 s (261–412) |

Twelve clusters of 200 nodes played two days at a2f17fc4, on three seeds:

| parts | wait ratio | points on all nodes | on the worst cluster | late for their first T | its error |
| --- | --- | --- | --- | --- | --- |
| 2 | **1.05** (1.00–1.07) | 0.6 | **1.7** (1.4–2.2) | 4 of 10,890 | **14 min** |
| 5 | **1.25** (1.20–1.26) | 0.7 (0.6–0.8) | **1.3** (1.2–2.1) | 2 of 4,324 | **49 min** |
| 10 | **1.48** (1.44–1.73) | 0.9 (0.9–**1.1**) | **1.5** (1.4–1.8) | **5 of 2,082** | **69 min** |

Alone, [the pieces take gaps at different times](why-the-plan-misses-its-goals.md#many-parts), which no joint start can.
[The first T's error](why-the-figures-miss.md#without-prologs) comes mostly from promising far ahead. Wide workflows wait nearly as long when no others are coupled.
The five late ones of ten parts lost their nodes to a higher admin priority, [as they may](../docs/promises.md#appointments).

## Urgent work and lost nodes

These are simulated too: [urgency](evicting.md#numbers) on Harrowgate at 76540f32, and [`outliving`](outliving-a-node.md#nodes-that-fail-together) on a full cluster at 90886351, with up to four nodes lost at once.

| measure | goal | result |
| --- | --- | --- |
| urgent starts within grace, prolog and 5 s, at six an hour | 99% | all of 277 |
| at 45 an hour | 99% | **141 of 154** |
| at 80, with leaders killed and 5 s more | 99% | **111 of 123** |
| nodes emptied for each asked; nodes busy | 1.5; 90% | 0.6–0.9; over 94% |
| losses outlived; work thrown away | 99%; 2% | all; none |
| replaced within 300 s, in pieces of 256 + 128 nodes | 90% | all of 1,191 |
| in pieces of 64 + 32; the slowest | 90%; 20 min | 95 of 99; **92 min** |

Most late urgent workflows found too little to preempt. The slow replacements found no idle node.

On real processes, a workflow of 16 + 4 nodes ran again 126 s after one lost power, against a goal of 130 s. Arbiters added 1% to the packets of 12 idle agents, and 8% behind relays. These are [single runs](arbiters.md#figures).

## Answers

From here on, real processes ran three times on an idle virtual machine with 32 AMD EPYC cores, with fsync and TLS, in turn with any release beside them. Times are p99 in ms unless a row says otherwise.
`harrowgate` has 40,000 jobs queued, and ran for 10 s, or 5 s for `peak`, on seeds 5401 to 5403.
This table is from e8b8a5b4 unless a row names another commit. The machine's host was busy during the third run of both commits, which widens the ranges. [The journal](what-the-fixes-cost.md) has every run.

| measure | goal | result | 1eb30806 |
| --- | --- | --- | --- |
| a workflow hears its T, `agree-far` | 10 | **19** (12–81) | 20 (13–59) |
| gap between its starts | 100 | 10 (7–20) | 7 (6–12) |
| T at 400 a second, `sustained-far` | 20 | **50** (48–87) | 47 (38–60) |
| any answer at 6,400 a second, `peak` | 100 | 34 (25–43) | 38 (32–8,613) |
| slowest answer with a leader killed, `failover-far` | 500 | 326 (294–347) | 343 (324–534) |
| 250,000 nodes and a million jobs, `federation 25x` at fbf89b46 | 50 | **223** (200–254) | |
| T across three sites, `facilities 20 16` | 115 | 104 (103–**129**) | 103 (103–139) |
| gap between their starts | 100 | 25 (25–35) | 25 (25–34) |
| MB/s of a tunnel at 45 ms, for 4 s at 18e9d3dd | half of 667 | **161** (155–163) | |
| ms that it adds to a round trip | 1 | **1.3–1.7** | |

Answers [wait for the largest cluster's passes](the-slow-agreement.md#the-trace), and so do [the federation's](why-the-plan-misses-its-goals.md#the-federation).
[A tunnel](the-tunnel.md#figures) waits for its window to grow, and passes six processes.

## Staging

`staging` copies files between two sites on one crowded machine, from memory to memory. These are the seconds from submission until the inputs have arrived, in one or two runs at 9a08963b.
The goal is 80% of the rate of eight plain TCP streams, which check and store nothing.

| round trip | files | Tutti | eight TCP streams | `rsync` over `ssh` |
| --- | --- | --- | --- | --- |
| 90 ms | one of 2 GiB | 10.0–10.2 | 8.8–8.9 | 108 |
| 90 ms | 5,000 of 20 kB | **2.2–2.3** | 1.1 | 7.0–7.5 |
| 90 ms | 50,000 of 20 kB | **11.3** | 4.8 | 50 |

On the loopback of an idle machine with 32 cores, the 2 GiB take 1.27 s (1.21–1.29), or 1,700 MB/s, where the goal is 1,000. The 5,000 small files take 0.50 s (0.48–0.51). These are three runs at 231d8265.

Beside a copy that fills a link of 1 Gbit/s at 90 ms, the p99 of a promise went from 258 to **369 ms** in one run, and from 310 to 298 in another. The goal is a fifth more at most.
[The journal](staging-files.md#figures) says where the time goes.

## Long queues

In `queues`, 100,000 workflows wait for 100 clusters, or three in the last row. Its four loads ran side by side at fbf89b46, on 8 cores each, with no election.
[afbd277e stalled](surveys-that-follow-change.md#numbers) on such loads.

| measure | goal | result |
| --- | --- | --- |
| cores at rest | 1 | **1.2** (1.1–1.3) |
| an answer at 50 a second | 25 | 9 (8–11) |
| seconds until 90% of freed nodes are busy | 3 | **4.1** (2.9–4.5) |
| node time used by workflows of 10 s | 96% | 96.3% (96.2–97.9) |

[The causes](why-the-plan-misses-its-goals.md#at-rest) are the heartbeats of 201 processes, and the CPU for 3,000 starts.

## Turnover

[The load](turnover.md#the-problem) submits workflows that end at once, in batches of 250, for 12 s. The last three rows ran side by side.

| measure | goal | result | afbd277e |
| --- | --- | --- | --- |
| workflows finished a second | 8,000 | **5,060** (4,480–5,640) | 3,410 (3,390–3,480) |
| ms of CPU for each | 1 | **1.24** (1.15–1.38) | 2.29 |
| KB written for each | 15 | **24** (23–26) | 57 |
| the site's GB; the parent's `status` | | 2.6; 78 | 1.6; 28 |
| finished a second in batches of 25, at 35e1c0b5 | 8,000 | **4,370** (4,170–4,430) | 5,200 |
| ms of CPU for a real script, `age -launches 300` | 20 | **47** (46–47) | 60 (54–61) |
| GB of the parent's leader, `age -waiting 100000` | 0.5 | **0.83**, after a peak of 1.4 | 3.4 |
| such workflows submitted a second | | 2,990 (2,860–3,130) | 3,830 |
| CPU seconds for a simulated hour, `kinds cpu-plain` | | 20 (19–21) | 12 (11–14) |

Each leader's one loop is about 80% busy, and the store writes each change several times. A launch starts two Go programs, and a waiting workflow takes 5 KB without its scripts.
The simulator's extra time is in the planner's passes.
[The journal](why-the-figures-miss.md#turnover) has the profiles.

## A wide start

`wide-start` submits a workflow of 512 and 64 real nodes to Harrowgate, on 148 virtual machines about 2 ms apart, with 40,000 jobs queued. Its nodes are free, and it runs one rank on each.
These are eight runs of the change in a0d4fd21. [The journal](where-the-time-goes.md) has each phase, and the hardware's limit.

| from the submission until | seconds |
| --- | --- |
| the script runs | 0.15 (0.12–0.18) |
| the last rank runs | 1.06 (0.91–1.71) |
| `sbatch --wait` returns | 1.77 (1.48–3.60) |

## Age

`age -replicas 3 -finished N -copies` put jobs through one cluster, once, at f97206c3. Nine in ten have 8 KB of script and environment, and end without running.
To fit in ten minutes, the 20 million came in arrays of 100, which share their scripts. Nobody has run 100 million.

| measure | goal | 2 million | 2 million in arrays | 20 million in arrays |
| --- | --- | --- | --- | --- |
| a year's `usage`, in ms | 1,000 | 53 | 50 | 43 |
| an average user's `history` | 1,000 | 112 | 60 | 189 |
| bytes of disk for each job | 500 | 368 | 82 | 60 |
| a replica's MB of memory | | 149 | 247 | 262 |
| MB/s to refill a replica | about 500 | **165** | | **245** |
| to back up | about 500 | **219** | | **279** |
| to restore | about 500 | **136** | | **197** |

A site of 100,000 jobs has **1,010** bytes for each, over half of them its log. [Copies are slow](why-the-figures-miss.md#age) because they handle each row.

## Slices

| `slices` | goal | result |
| --- | --- | --- |
| `waste` won back on XDMoD's log, with 18% or 26% of machines sliced, simulated at a2f17fc4 | 67% | 73%, 84% |
| `cpu` seconds for ten simulated minutes: whole; in four slices, with four times the jobs | | 4.6; 19.5 |
| `shell` on an idle site, median ms | 200 | 100 (94–104) |

The journal keeps [older figures](figures-before-the-last-timing.md) for Slurm and for separate machines, where [250,000 agents came up in about a minute](booting-many-agents.md#the-federation-again).
