# Figures from before the last timing

This is the performance page as it stood at 35e1c0b5. [The present one](../docs/performance.md) dropped whatever was not measured again, such as separate machines, kinds of node, alternatives and Slurm.

These figures are for commit 2df58ee, but for rows marked †, whose commits are under [Methods](#methods). Misses are in bold. A cell gives the median and range, or
every run. Times are p99 in ms unless a row says otherwise. afbd277e is the last release, and `baseline` (9f65240) the first complete version.
[Benchmarking](../docs/benchmarking.md) explains the tools, and [forecasts](../docs/forecasts.md) has their accuracy.

| measure | target | now | `baseline` |
| --- | --- | --- | --- |
| ***The cost of coupling*** | | | |
| workflows' mean wait over their slowest piece's | 1.25 | 0.93 (0.88–1.01) | 1.07 (0.93–1.22) |
| ensembles | 1.1 | 0.96 (0.82–**1.14**) | 1.26 (0.97–1.92) |
| 512 + 64 nodes | 1.1 | 1.03 (1.00–1.07) | 0.99 (0.98–1.00) |
| from 256 nodes | 1.25 | 1.06 (0.99–1.08) | 0.99 (0.97–1.03) |
| new ordinary jobs' mean wait, over uncoupled | 1.1 | 0.91 (0.90–0.92) | 0.94 (0.91–0.95) |
| points of utilisation lost on Basalt | 1, aim 0.5 | 0.53 (0.25–0.79) | 0.54 (0.26–0.80) |
| on the others, at worst | 1 | 0.72 | 0.69 |
| wait ratio with five parts | 1.25 | 1.07 (1.01–1.13) | |
| with ten | 1.25 | **1.42 (1.32–1.44)** | |
| points lost on the worst of their twelve clusters | 1 | **1.2–2.1** | |
| wait ratio on the KTH, DAS2 and Atlas logs | 1.25 | 1.00 (0.78–1.20), 0.99, 1.18 (1.17–**1.72**) | |
| wait with an alternative over without | 0.75 | **0.85 (0.79–0.86)** | |
| the same on those logs | 0.75 | 0.50, 0.49, 0.53 (all 0.34–0.69) | |
| ***Prologs on 25,000 nodes*** † | | | |
| started by their first T + 5 s | 99.9% | all of 3,130, all of 3,829 | |
| mean wait over their slowest piece's | 1.0 | **1.01**, 0.94 | |
| points lost on the site; on its worst cluster | 1 | 0.2, 0.4; 0.9, **1.1** | |
| median notice after a wait of 10 minutes | 60 s or more | 2.1, 2.2 min | |
| median error of the first T | 5 min | 3.8, 4.3 min | |
| the same on 3,000 nodes, where half of new workflows are in ensembles | 5 min | **60 min** | |
| ***Urgent workflows,*** [simulated](evicting.md#numbers) | | | |
| started within their victims' grace, their prolog and 5 s | 99% | all of 128 | |
| within 5 s more, with leaders killed | 99% | **112 of 114** | |
| nodes emptied for each asked for | 1.5 | 0.74–1.02 | |
| ***Harrowgate*** | | | |
| a workflow hears its T, `agree-far` | 25 | 12.0 (11.9–16.9) | 106 (103–113) |
| gap between its starts | 100 | 6.4 (4.6–8.0) | 33 (31–33) |
| an end to the next start, with planned idleness | 100 | **3,063 (2,994–3,272)** | 5,025 (4,169–6,548) |
| T at 400 a second, `sustained-far` | 100 | 26 (23–27) | 222 (199–276) |
| any answer at 2,000 a second, half promised, `half-far` | 100 | 50 (42–53) | |
| `RATE=6400 peak` | 100 | 11 (10–23) | |
| `RATE=16000 peak` | 100 | 89 (70–**114**) | |
| slowest answer, parent's leader killed, `failover-far` | 500 | 278 (261–284) | 1,401 (1,310–1,404) |
| every leader isolated, `cut-off-far` | 500 | 357 (339–477) | |
| a job's `status`, 2,000 queries a second | 10 | 4.7 (4.2–5.2) | |
| ***Separate machines*** | | | |
| T during an ensemble, p50/p99 † | 20/35 | **21/51**, 16/28, 18/**38** | |
| T with clusters 40 ms away, median † | 100 | 94–97 | |
| slowest answer, leaders' machine cut off † | 500 | 397–446 | |
| ***Three partner sites***, 17 to 45 ms apart | | | |
| a workflow hears its T † | 115 | 104 (104–109) | |
| gap between its starts † | 100 | 25 (25–27) | |
| a tunnel at 45 ms: MB/s; added to the median round trip † | half of 885; 1 | **222 (217–234); 1.6 (1.4–1.7)** | |
| ***Many kinds of node*** | | | |
| 100 kinds, `hundred`: answer | 16 | 5.8 (5.8–9.0) | |
| status | 28 | 9.1 (5.6–14.7) | |
| T to all running | 28 | 20 (17–26) | |
| `long`, `mixed`, `million`, `million-mixed`, `hardest`: answer † | 50 | 10–34 | |
| status † | 25 | 7–24, but **39 and 40** in two runs of 15 | |
| CPU seconds of a simulated hour, `cpu-plain` | | 5.6 (5.4–5.8) | |
| `cpu-idle` | 3× plain | 6.6 (6.1–7.2) | |
| `cpu-20` | 3× | 11.5 (11.0–13.0) | |
| `cpu-urgent` | 2× | 9.2 (8.7–9.5) | |
| `cpu-large` | 15× | 63 (62–64) | |
| `cpu-load-tied` | 2× untied | 24.1, against 21.7 | |
| ***Large sites*** | | | |
| the federation on one machine: answer | 50 | **93**, and two runs unfinished | |
| 100,000 workflows wait for 100 clusters: cores at rest; answer at 50 a second † | 1; 25 | **1.25 (1.18–1.27)**; 11 (8–12) | |
| seconds until 90% of freed nodes are busy † | 3 | **8.3 (8.1–10.0)** | |
| node time used by workflows of 10 s † | 96% | 97.2 (96.9–97.2) | |
| with 250,000 agents on separate machines † | 50 | 32 | |
| 100,000 agents: idle leader's cores, packets a second, MB † | 0.25, 5,000, 1,000 | **0.29**, 2,600, 690 | |
| idle agent: share of a core, MB † | 0.1%, 30 | 0.07%, 22 | |
| all up after a power cut, and most descriptors † | 60 s, 5,000 | 44 s, 4,030 | |
| last start on 99,001 nodes, after T † | 1 s | **1.43**, 0.82 s | |
| the same with a leader or relay failing † | none lost | 3.2 s at worst | |
| longest batch, starting 99,000 nodes † | 20 | 12–14 | |
| draining them all; a new leader with 100,000 jobs running † | 20 | **57–116; 300–426** | |
| ***Turnover*** †, with afbd277e in brackets | | | |
| workflows finished a second | 8,000 | **5,440 (5,270–5,500)** [3,580] | |
| ms of CPU for each; KB written | 1; 15 | **1.22 (1.20–1.25); 26** [2.34; 62] | |
| GB of the whole site; the parent's `status` meanwhile | | 2.5; 73 [1.6; 31] | |
| ms of CPU for a real script | 20 | **53 (51–61)** [72] | |
| ***100,000 stored jobs*** †, with afbd277e in brackets | | | |
| ms for a year's `usage`; for one user's `history` | 1,000 | 35 (32–45); 23 (22–30) [780; 107] | |
| bytes of disk for each, with the log; after a restore | 500 | **994 (992–1,000)**; 440 [5,917; 4,500] | |
| seconds to refill a replica; back up; restore | | 1.2; 0.43 (0.41–0.50); 0.96 (0.91–1.16) [6.0; 11.3; 20.2] | |
| their MB/s, of a tenth of the bytes | 500 | **63; 175; 78** [128; 68; 38] | |
| jobs put through in a second | | 4,070 (3,598–4,840) [4,694] | |
| GB of the parent's leader, as that many workflows wait | 0.5 | **0.81 (0.76–0.81)** [4.2] | |
| ***Beside Slurm***, whose figures are in brackets | | | |
| both pieces within 5 s of T, through bridges | 99% | 111 of 112 [`--begin` 9 of 28] | |
| worst gap between their starts | 100 | 21 [29,100] | |
| wait over plain jobs': two bridges; one | 1.25 | 1.22; 1.10 | |
| slowest answer; slowest promise | 1 s; 7 s | 0.29 s; **11.4 s** | |
| 1,024 bare PMI-2 clients, last ready † | half | 177 [384] | |
| 1,024 MPICH ranks, 32 to a core † | half | **42,000** [42,600] | |
| `squeue`, `squeue -j`, `sbatch`, median † | half | 136, **11**, **12** [405, 7.6, 6.9] | |

## Methods

**Coupling.** Three saturated days of Harrowgate in the simulator, on seeds 1101 to 1105, beside the same trace with each piece as an ordinary job. Unstarted jobs
count with their wait so far. No seed was tuned on. [Many parts](reach.md) and [the logs](choosing.md) have three seeds each.

```sh
tutti gen --duration 3d --seed 1101 -o t.jsonl
tutti sim --trace t.jsonl --out run
```

The simulator refreshes joint starts less often than real processes do. In [two short runs](joint-starts.md#how-old-a-joint-start-may-be) at the real pace,
the ratio fell by 0.02 and 0.10, and up to 0.37 points more were lost.

**Prologs.** Six simulated hours of Harrowgate at 2.5 times its size, at 4ddc2e1, from `tutti gen --prolog 10,140 --sick 0.01 --node-failures 100/d`. Seed 3305 has a health check, and 3306 has none.
Over half of the workflows still waited at the end. [The journal](phases.md#a-second-reading) has the ensembles.

**Harrowgate and kinds of node.** Real processes with three replicas, fsync and TLS, 10,000 nodes and 40,000 queued jobs, on an otherwise idle virtual machine with 32 AMD EPYC
cores. Versions ran in turn, on seeds 1201 to 1203, and times count from when a request was due. The commands are `SEED=1201 DURATION=10s benchmarks/harrowgate LOAD` and
`benchmarks/kinds LOAD`. `peak` and `half-far` last 5 s, and `hundred` and `cut-off-far` 12 s. 16,000 a second has no headroom: an earlier build's p99 over 10 s was 281.
The `cpu-` loads ran side by side. The long queues ran three times each, at 735d5c7 or 36e11ca.

**Separate machines** are three of 8 cores, about 3 ms apart, at b4cefd1. [The journal](two-round-trips.md) has slower machines too.

**Partner sites** ran on one machine, by `benchmarks/facilities 20 16` at ca388a3f, and `TestTunnelAgainstDirectTLS -tunnel 6s` at 745a8047.

**Large sites.** `benchmarks/federation 25x` has 40 clusters, 250,000 nodes, 136 agents and 1,000,000 jobs. It was given 105 s, on a host that withheld 100 to 360 core-seconds from each run.
The rows for waiting workflows are of 8fbbc9b0, [on loads like `benchmarks/queues`](surveys-that-follow-change.md#numbers) and 8 cores.
The rows for agents are one or two runs at f00a0fa, [on 31 machines](relays.md), with 1,024 agents to a process and no scripts. Of 250,000 agents, **13,000 were still down after 150 s**.
That run's audit found 9 holds that overlapped a run by up to 5 ms, on different machines' clocks. [Batches](longest-batch.md) are a child's alone, without Raft.

**Turnover** is of ad0d9af1, three times in turn on 32 idle cores. [The load](turnover.md) keeps up to 6,000 workflows unfinished, and each ends at once.

**Stored jobs** are from `go run ./benchmarks/age -replicas 3 -finished 100000 -copies` at 020e8dc8, three times in turn on 32 cores. Nine in ten have 8 KB of script and environment, as has each
waiting piece. A refill includes starting the replica. [One run](stowing-scripts.md#figures) had 2 million jobs, and none had more.

**Slurm** is 22.05.8, on loopback. `benchmarks/bridge` ran once, on a crowded machine whose disk filled. One workflow had only one piece's start recorded, and we have not shown that the disk was
the cause. At ee50d0b, 136 of 136 started together. `benchmarks/mpi-start` ran on an earlier build of format 4, and `benchmarks/slurm-commands` before 37c61f1.

The journal has [every timed run](timing-format-4.md), beside the earlier release 37c61f1, and [older figures](figures-at-format-3.md) for faults, upkeep and other commands.
