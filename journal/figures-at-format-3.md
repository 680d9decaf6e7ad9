# The figures at format 3

This is the performance page as it was released at 37c61f1. "Now" and "current" mean that time, and some faults that it calls open have been fixed.
[Performance](../docs/performance.md) has today's figures.

Every current figure is here, with its method, and misses are in bold. `baseline` is the tag of the first complete version,
commit 9f65240. [Benchmarking](../docs/benchmarking.md) explains the tools.

- [The cost of coupling](#the-cost-of-coupling): waits and utilisation, beside the same work uncoupled
- [Harrowgate](#harrowgate): latency and rates on 10,000 nodes
- [Other commands](#other-commands): Slurm's commands, daily work and upkeep, on a full queue
- [The federation](#the-federation): 25 times that size
- [On separate machines](#on-separate-machines): power loss, partitions, round trips and slow disks
- [Under faults](#under-faults): what the explorer and long runs have covered

## The cost of coupling

Three saturated days of Harrowgate in the simulator, with default settings, beside the same trace with each piece as an
ordinary job. Each trace keeps 35,000 to 40,000 jobs queued. It has 300 workflows an hour, about 110 of them on 512 + 64 or
256 + 32 nodes, and six ensembles of 1,000, with cancellations, admin priority and node failures. A job that has not started
counts with its wait so far. Nothing was tuned on these seeds. The commit is ab1bf17, and the figures do not depend on the machine.

```sh
tutti gen --duration 3d --seed 601 -o t.jsonl && tutti sim --trace t.jsonl --out run    # and seeds 602 to 610
```

| measure | target | median of ten seeds | range |
| --- | --- | --- | --- |
| workflows' mean wait over their slowest uncoupled piece's | 0.8 to 1.25; the goal is 1 | 1.05 | 0.98 to 1.18 |
| the same at p95 | 0.8 to 1.25 | 1.03 | 0.95 to 1.10 |
| mean, for 256 nodes or more | 0.8 to 1.25 | 1.03 | 0.97 to 1.10 |
| p95, for 256 nodes or more | 0.8 to 1.25 | 1.01 | 0.97 to 1.15 |
| ordinary jobs' p95 wait, without the backlog | 0.9 to 1.1 | 0.98 | 0.97 to 0.99 |
| Basalt busy, uncoupled | 95% | 97.9% | 97.7 to 98.0% |
| points of utilisation lost: Basalt | 1; the aim is 0.5 | 0.46 | 0.21 to **0.89** |
| Corvid | the same | 0.50 | 0.23 to **0.83** |
| Fenwick | the same | 0.10 | -0.17 to 0.44 |
| Tern | the same | 0.04 | -0.32 to 0.50 |
| capacity under tentative holds | 0.01% | 0.00001% | |
| rounds to agree | a mean of 1.1, and 3 at most | always 1 | |
| new workflows promised at once | | 38% | 35 to 41% |
| moves for each workflow | | 1.1 | 1.0 to 1.7 |
| promises withdrawn, of about 26,500 | only for admin priority or lost nodes | 28 | 18 to 58 |
| notice from the first promise, p95 | | 9 min | 6 to 17 min |
| how much earlier than the first T a workflow starts, p95 | | 37 min | 31 to 51 min |
| error of the estimate given with `waiting`, p50 | | 9 h | 8 to 15 h |

On the same traces, `baseline` has a mean ratio of 1.11 (1.00 to 1.21), and costs Basalt 0.53 points (0.08 to 0.75). It has the same policy,
and the difference is less than that between seeds.

Most workflows get no notice: their turn comes when nodes are free, and they start at once. Estimates are poor, because they
go by time limits and jobs use about 40% of theirs. With the backlog counted, the ordinary p95 is the length of the run on both sides.

`go test -v ./fairness` tries to gain from coupling, on three clusters of 256 nodes:

| attempt | coupled | as ordinary jobs |
| --- | --- | --- |
| a new user adds a node on an idle cluster to a 64-node job | waits 22.5 min | 24.0 min |
| a busy user does the same | 21.6 h | 21.9 h |
| a user cancels a 64-node decoy as each real job goes in (9.7 min with no decoy) | 5.8 min | 4.5 min |
| a newcomer meets a flood of 3,000 workflows that end early | 4.4 min | 1.6 min |
| the same, if they all run to their limit | 31.7 min | 24.8 min |
| 400 three-cluster workflows whose owners each rank low on one cluster | all start, in 1 round, after 3.8 h | 4.0 h |

The flood keeps the site as busy as ordinary jobs do, to 0.1 points, and no promise is withdrawn. It does cost newcomers up to a horizon or so.

KTH-SP2 on 100 nodes, as one user in submit order, gives a mean wait of 7,932 s (`tutti sim --one-user`). A scratch planner that plans
every job at every event gives 7,936 s.

## Harrowgate

These are real processes with three replicas, fsync and TLS, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Unless a row says otherwise, 40,000 jobs are queued. Every run of `benchmarks/harrowgate` below passed its audit. Each figure is the median
of three runs, with the range, and `baseline` and the present code ran in turn. Times are p99 from when a request was due, unless a row
says otherwise. A command that is one word is a load of `benchmarks/harrowgate`, run with `SEED` 171, 172 and 173, none of which was
used in tuning, and a `DURATION` of 10 s, or 6 s for `submit` and `status`.

| work | target | now | `baseline` | Slurm | command |
| --- | --- | --- | --- | --- | --- |
| a workflow hears its T (350 to 371 a run) | 25 ms | 17 (15 to **60**) | 102 (100 to 105) | | `agree-far` |
| or its estimate (217 to 244 a run) | 25 ms | 9.5 (9.1 to 11) | 36 (36 to 36) | | `agree-far` |
| an ensemble of 1,000 in 2 s | 100 ms | 6.7 (5.7 to 6.8) | 7.5 (7.2 to 9.4) | | `ensemble` |
| other users meanwhile | 100 ms | 9.2 (8.4 to 12) | 12 (11 to 14) | | `ensemble` |
| 400 a second, 99% of them waiting | 100 ms | 7.8 (7.2 to 11) | 9.6 (9.2 to 11) | | `sustained` |
| 400 a second, half of them promised | 100 ms | 27 (23 to 39) | 242 (237 to 287) | | `sustained-far` |
| the promised half alone | 100 ms | 29 (25 to 42) | 248 (240 to 292) | | `sustained-far` |
| slowest answer, parent's leader killed | 2 s | 0.34 (0.34 to 0.34) | 1.05 (1.05 to 1.06) | | `failover` |
| slowest answer, Basalt's leader killed | 2 s | 0.30 (0.30 to 0.31) | 1.06 (1.04 to 1.10) | | `child-failover` |
| other users, while one floods the parent † | 100 ms | 76 (70 to 96) | did not finish in 100 s | | A, `Overload -benchtime 500x` |
| gap between a workflow's starts | 100 ms | 5.0 (4.3 to 7.4) | 36 (31 to 36) | | `agree-far` |
| submit to all running, with no backlog | 250 ms | 17 (15 to 19) | 18 (17 to 18) | | `room` |
| an end to the next start, jobs of one size | 100 ms | 4.5 (3.8 to 7.7) | 4.1 (4.0 to 5.1) | | `handover` |
| the same, mixed sizes | 100 ms | **miss:** 1,700 (1,500 to 5,000) | 2,900 (1,600 to 5,500) | | `agree` |
| 13,000 submissions a second | all taken | yes, at 17 ms (12 to 24) | yes, at 14 (14 to 32) | | `submit` |
| submissions a second, 16 command lines | twice Slurm | **miss:** 799 (788 to 823) | 854 (498 to 857) | 586 (571 to 636); 644 from 8 | B |
| a job's status, among 2,000 queries a second | 10 ms | 4.7 (4.6 to 5.5) | 11 (5.4 to 21) | | `status` |
| a user's jobs, likewise | 10 ms | 5.4 (5.4 to 6.5) | 5.9 (5.4 to 12) | | `status` |
| `tutti queue` with estimates, median | 100 ms | 98 (97 to 99) | 156 (132 to 182) | 515 | B |
| `tutti queue --user`, median | | 16 ms (16 to 17) | 21 (21 to 24) | 9.9 | B |
| `tutti show`, median | | 14 ms (14 to 15) | 16 (14 to 16) | 8.3 | B |
| `tutti plan` of 512 nodes, median | | 16 ms (16 to 16) | 17 (16 to 18) | 24 | B |
| planning 24,000 jobs † | 50 ms, 3 times a scan | 29 (29 to 32), 11 times | 26 (25 to 27) | not run | C |
| planning 240,000 jobs † | 0.7 s, 40 times a scan | 0.36 (0.35 to 0.39), 100 times | 0.31 (0.30 to 0.33) | not run | C |
| a Basalt replica's peak memory | 200 MB | 115 (114 to 115) | 143 (143 to 148) | 119 | `sustained-far` |
| the same, over a million finished jobs | 200 MB, flat | 192 (187 to 196) | 244 after 200,000 | | A, `Turnover -benchtime 1000000x` |
| all three restarted, until they answer † | 1 s | 0.28 (0.28 to 0.29) | 0.41 (0.40 to 0.49) | 0.44 | A, `Restart -benchtime 3x` |
| one restarted, until it has caught up † | 1 s | 0.70 (0.70 to 0.71) | 0.65 (0.39 to 0.67) | | the same |
| a simulated day, on a shared machine | 2 min | 51 s (44 to 70) | 65 s (62 to 68) | | D |

```sh
go test ./internal/server/launch -run xxx -bench NAME -benchtime Nx          # A
benchmarks/commands                                                   # B
go test ./internal/scheduling/plan -run xxx -bench 'FullPlan|ArrayScan'          # C
tutti gen --seed 121 --out day.jsonl && tutti sim --no-compare --trace day.jsonl --out day   # D
```

The commit is ab1bf17, or d82ce5f for rows with †, and 65aa43a for the million jobs. Slurm, and `baseline`'s figures for A, are from
a set at 9bcfa10. In that set the same planner was 3 to 10% faster than `baseline`'s, and here it is 11 to 17% slower. The 60 ms in the first row
is from a run in which the host withheld 64 core-seconds. A whole run takes 8% more CPU than `baseline`'s.

**Promised answers.** On a full cluster a workflow's turn rarely comes at once, so `ensemble` and `sustained` time almost only
estimates. The `-far` loads keep the real horizon while jobs are 60 times shorter. That gives enough promises, and thousands of holds.

**A busy host matters.** When it withheld 400 core-seconds in a minute, `sustained-far` gave 104 ms and `status` 44 ms. One stall has
given 532 ms for `sustained-far`. A slow disk matters too: with 5 ms added to each write, a promise takes 52 ms at the median.

**Overload.** One user offers 50,000 workflows a second. The parent takes 14,000 to 17,000 a second, and refuses the rest with a time to
retry. In each run it then listed exactly those that it had acknowledged, and every other user was answered.

**Handover.** With mixed sizes the figure includes nodes that the plan keeps idle for a wider job, so it does not measure the
scheduler's own delay. Its median is 3 to 15 ms, and `baseline`'s 4 to 51. A run has only 90 to 220 such gaps.

**A million jobs.** After the first 400,000, memory stays between 175 and 188 MB. The log ends at 58 to 66 MB, under its limit of 64 MiB.
History brings the folder to 200 to 250 MB.

**Slurm** is 22.05.8 from Debian, measured three times: one controller with `select/linear`, 6,000 emulated nodes,
24,000 queued jobs and no turnover. Tutti lists its 40,000 jobs five times as fast. It is not twice as fast at the other commands above, and
is slower for one job or one user. Most of a short command's time goes on starting the process: see
[the journal](command-line-speed.md).

## Other commands

`benchmarks/slurm-commands` gave this table, as an admin, with 40,000 jobs queued on one cluster of 6,000 nodes, each with a script
and over 4 KB of environment. Tutti was built statically, and Slurm 22.05.8 had emulated nodes, `select/linear`, and no backfill or
database. They ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else. Each figure is the median of three runs'
medians in ms, with their range. Bold misses the target, which is twice Slurm's speed.

| Slurm's command | the package's links | `tutti slurm-links` | Slurm |
| --- | --- | --- | --- |
| `squeue` | 136 (129 to 146) | 136 (135 to 149) | 405 (371 to 478) |
| `squeue` with Open OnDemand's 49 fields | 329 (315 to 343) | 313 (270 to 359) | 1,038 (978 to 1,062) |
| `scontrol show job`, for all jobs | 289 (284 to 314) | 305 (233 to 318) | 1,089 (967 to 1,135) |
| `squeue -j ID` | **11** (11 to 13) | **15** (14 to 16) | 7.6 (7.5 to 7.8) |
| `sbatch` | **12** (12 to 14) | **16** (16 to 18) | 6.9 (6.8 to 7.0) |
| `scancel` | **11** (11 to 13) | **15** (15 to 16) | 5.1 (4.7 to 5.8) |
| `sbatch` from 16 clients, jobs a second | **1,015** (820 to 1,078) | **814** (597 to 832) | 661 (615 to 668) |

The short commands' worst figures are from one run, in which the host withheld 30 core-seconds. It withheld under 2 in Tutti's other two,
and 14 to 22 in the runs that included Slurm's.

With 100,000 cancelled jobs, B above gave 288 ms (282 to 294) for `tutti history` and 255 (243 to 262) for `tutti usage`.

The rest were timed as whole processes on Harrowgate with about 40,000 jobs queued, on a shared 32-core machine with a load average of 25
to 65, soon after each was written. Figures are medians in ms, of 5 to 60 runs. Slurm ran beside it, with 10,000 emulated nodes and 40,000 jobs.

| Slurm's command | Tutti | Slurm |
| --- | --- | --- |
| `squeue -u USER` | **22** | 17 |
| `sinfo`, `sinfo -N` | **29**, 40 | 48, 945 |
| `sacct -X`, `sacct -j ID` | 88, 12 | not run |

| Tutti's command | ms |
| --- | --- |
| `submit` of a Slurm script, and `submit --check --site` | 13 to 15 |
| `hold`, `release`, `priority` | 13 to 14 |
| an array of 20,000 jobs: `submit`, `hold`, `cancel` | 75, 73, 120 |
| the same, of workflows | 265, 104, 250 |
| `history` of one user among 100,000 finished jobs | 30 |
| `output` | 23 |
| `run true` on 1, 16 and 1,000 simulated nodes | 51, 64, 1,263 |
| `nodes`, `drain` of 500, `maintenance add` of 2,000 | 25, 30, 33 |
| `/metrics`, with curl | 22 |
| `backup`, `restore`, `revoke` | 88, 313, 54 |
| `restart` of 15 replicas | 2,900 |
| completing a job id | 25 |
| the live page in headless Chromium: opening, a search, a pan | 397, 49, 28 to 57 |

## The federation

40 clusters, 250,000 nodes, 20,000 users and 1,000,000 queued jobs, of which 25,000 are workflows, with 500 queries a second.
All 259 processes and the driver share one 32-core AMD EPYC virtual machine, whose host has other tenants. Jobs are 60 times
shorter than real ones, so nodes turn over 60 times as fast. Every run passed the audit, on a seed that was not used for tuning.

`SEED=N benchmarks/federation LOAD` runs `tutti gen` and `tutti bench`. A cell has one figure for each run.

| work | target | measured | load |
| --- | --- | --- | --- |
| workflow answers, 7,500 an hour and an ensemble | p99 100 ms | 39 ms | `giant` |
| the same at 125 a second, 60 times that rate | p99 100 ms | 53 ms, 73 ms, **136 ms** | `25x` |
| of those, the 2% that were promised at once | p99 100 ms | **153, 134, 298 ms**. The medians were 41, 49 and 91 ms | `25x` |
| the 100,000-node child's leader is killed | 2 s | 0.52, 0.72, 0.80 s | `failover` |
| it is paused | 2 s | 1.05, 1.49, 1.64 s | `failover` |
| the parent's leader is killed | 2 s | 0.61, 0.65, 0.93 s | `failover` |
| it is paused | 2 s | 0.94, 1.08, 1.24 s | `failover` |
| the slowest status, through all four | 2 s | 1.72, **2.07, 2.13 s** | `failover` |
| the slowest listing, likewise | 2 s | **2.15, 3.07, 3.48 s** | `failover` |
| a workflow of 30,000 + 64 nodes is all running | T + 5 s | T + 2 ms | `giant` |
| the backlog loads | 90 s | 17 to 27 s | all of these |
| the largest replica | 4 GB | 0.7 to 0.8 GB | `25x` |
| workflows that avoid the clusters of an ensemble of 1,000 in 2 s | not slowed | p99 32, 62, **138** ms | `25x` |
| the same, beside 10,000 in 2 s | not slowed | **median 114 ms, p99 327 ms** | `burst` |

The `25x` rows are at 65aa43a, the `failover` rows at 8be06b4, and the others at the first release. A failover's figure is the slowest submission that needed that
scheduler. The worst `25x` run came while the host withheld 200 to 440 core-seconds, against under 80 in the
other runs. Most of what a burst of 10,000 costs other workflows here is a want of cores: see [the same load on separate
machines](#the-federation-on-19-machines).

`baseline` cannot finish these loads, because its client refuses so long a listing. Its large child took 4 s to serve again
after a kill, on a crowded machine.

### Growth

Each site has a full queue, 60 times its real rate of workflows, and one ensemble of 1,000. The last column is the middle run of three. All are at the first release.

| | `1x` | `5x` | `25x` |
| --- | --- | --- | --- |
| workflow answer, p50 and p99 | 5 and 88 ms | 5 and 11 ms | 15 and 67 ms |
| ordinary submission | 3 and 7 ms | 4 and 11 ms | 8 and 40 ms |
| status of a job | 2 and 14 ms | 2 and 7 ms | 6 and 51 ms |
| gap between pieces' starts, p99 | 2 ms | 3 ms | 34 ms |
| backlog load | 1 s | 4 s | 18 s |
| the parent's leader | 0.23 cores, 67 MB | 0.40 cores, 99 MB | 0.80 cores, 240 MB |
| the largest child's leader | 0.29 cores, 121 MB | 0.71 cores, 342 MB | 1.18 cores, 980 MB |
| all replicas and agents | 1.7 cores | 3.5 cores | 19.8 cores |

The 88 ms at `1x` was during its ensemble. At `25x`, each listing of a user's jobs asks all 41 schedulers. One that needs a new
plan of 400,000 jobs takes up to 2.5 s.

### Waiting workflows

With real job lengths and no arrivals, in one run each on a crowded machine:

| | `none-waiting` | `waiting`, with 25,000 |
| --- | --- | --- |
| the parent's leader | 0.06 cores, 79 MB | 0.10 cores, 203 MB |
| the largest child's leader | 0.05 cores, 673 MB | 0.08 cores, 669 MB |
| all replicas and agents | 1.7 cores | 2.2 cores |

The second column includes starting and running those whose turn came.

### 6,000 agents

`go test ./internal/server/launch -run xxx -bench FailoverAtT -benchtime 1x` starts one workflow on 6,000 agents, and kills their leader
2.2 s before T, 1.95 s before it, or at T. Six processes host 1,000 agents each. Every agent has its own credential, loop and
three connections.

In 9 runs of 9, a new leader served within 0.31 s, and the last agent started within 25 ms of T. The idle leader uses 1.0 to 1.1
cores and about 290 MB, so there are no relays. On 8 crowded cores, a kill 1.95 s before T has cost the start.

## On separate machines

These runs are at `fd0e22a`, on AMD EPYC virtual machines 1 to 3 ms apart. Their traffic goes through tunnels that use their own
cores, and speeds vary between them by up to a factor of two. The round trip is that between the parent and the clusters; the
client is near both. A slow disk is capped at 200 operations a second, or about 45 ms for a synced write. A lost machine is cut off,
silently, for the rest of the run. Every run shown passed its audit, on a seed not used in tuning. Times are p50/p99 in ms, with one
figure for each run: **most rows have fewer than three**. Each was played with [`bench --attach`](../docs/benchmarking.md#on-several-machines).

### Harrowgate, one replica to a machine

Fifteen machines of 2 cores hold the replicas, one the agents, and one of 4 cores the client. The loads are those of
`benchmarks/harrowgate`, with `--node-failures 0`, for 20 to 36 s, on seeds 401 to 404.

| work | target, p99 | 2 ms | 40 ms |
| --- | --- | --- | --- |
| promised, `agree-far` | 25 | **32/57, 30/45, 31/44** | **146/246, 146/169** |
| the same, `baseline` | | 82/126 | 222/271 |
| waiting, `agree-far` | 25 | 15/20, 15/21, **15/26** | **54/71, 54/72** |
| the same, `baseline` | | 30/49 | 77/107 |
| gap between a workflow's starts | 100 | 1.2/6.3, 1.2/6.3, 1.3/8.6 | 1.1/17, 1.4/9.2 |
| the same, `baseline` | | 8.6/27 | 18/49 |
| submit to all running, `room` | 250 | 42/52 | 174/189 |
| 400 a second, `sustained-far`, before any fault: promised | 100 | 44/84 | not measured |
| the same, waiting | 100 | 22/46 | not measured |
| then the parent's leader's machine is lost: slowest answer | 2 s | 1.30 s | not measured |
| then Basalt's leader's: slowest answer | 2 s | 1.24 s | not measured |
| promised, while a follower of the parent has a slow disk | 25 | **33/76** | not measured |
| slowest answer, the parent's leader has a slow disk | | 0.35 s | not measured |

- `waiting` costs one round trip to the clusters, and `promised` three: ask, hold and commit. So at 40 ms neither can meet 25 ms.
- At 2 ms a promise still takes 30 ms, against about 10 ms on one machine, and misses. Its four commits in a row now each cross the network too.
- The gap between starts does not follow the round trip, because every cluster is equally far away.
- A leader with a slow disk handed over after 2.6 s, and those seconds are the tail.
- At 400 a second, promises slowed to **61/122** and **74/122** after the losses. That run gave up 27 of 1,122 starts, all near a fault.

### The federation on 19 machines

The parent has three machines, the 100,000-node cluster three, and the other 39 clusters share twelve. One runs all 136 agents.
They have 4 cores, but for two of 8 that hold the parent's followers and the driver. Only the parent's first leader is at the
stated distance from the clusters. The loads are those of `benchmarks/federation` with `--node-failures 0 --begins 0 --backlog-users 1000`:
125 workflows and 500 queries a second, on seeds 401 to 405.

| work | target | 2 ms or less | 40 ms |
| --- | --- | --- | --- |
| waiting, before any fault | p99 100 | 25/66 (with the burst), 17/52 | **55/109** |
| promised, before any fault (44 to 168 a run) | p99 100 | **45/140, 52/196** | **165/266** |
| an ensemble | p99 100 | 29/68, of 10,000 in 2 s | 56/78, of 1,000 |
| workflows that avoid its clusters: meanwhile, and otherwise | not slowed | **19/61**, and 13/46 | 55/247 (55 answers), and 52/126 |
| gap between a workflow's starts | p99 100 | **7/113**, 4/81, 4/83 | **5/151**, 3/45 |
| slowest answer, the parent's leader's machine lost | 2 s | 1.61 s | not measured |
| the same, the largest cluster's | 2 s | 1.08 s | 1.28 s |
| slowest answer, that leader has a slow disk | | 0.67 s | not measured |
| the same, a machine with nine small clusters' leaders | | 0.50 s | not measured |
| the backlog loads | 90 s | 16, 17, 14 s | 16, 20 s |
| the largest replica | 4 GB | 0.87, 0.89, 1.11 GB | 0.86, 0.88 GB |

With cores of their own, workflows that avoid a burst lose about 6 ms at the median, where on one machine they lost 100.
The agents' machine was the most contended, which probably widens the gap between starts.
When the largest cluster's leader was lost at 40 ms, one workflow's pieces started 2.0 s apart, inside the 5 s window.

### Faults on seven machines

[The check](../docs/checking.md) ran on seven AMD EPYC virtual machines of 2 cores, 1 to 2 ms apart: three for the replicas, three for the agents of
146 nodes, and one for clients. Speeds vary between such machines by up to a factor of two. Two runs of 9 minutes, at commit `ab1bf17`,
had 18,236 jobs and 25,544 real processes. Times are those of submissions by `tutti submit`, `sbatch` and the Go client, about 12 a second.

No job was lost, no node shared and no piece late, and the site recovered by itself each time. One run passed. In the other, **two of 274,000 answers missed
the target of 2 s**, at 2.09 and 2.18 s. Both listed the whole site at a round trip of 40 ms, while every leader was restarted twice in 4 s. Through a lost leader, the slowest
answer took 1.44 s. A run just before these **lost two promised starts** to [a fault that is still open](../docs/promises.md#appointments).
The [journal](separate-machines.md#aiming-at-the-leaders) has the method, and every run.

| fault | slowest submission |
| --- | --- |
| none, or a clock an hour off | 0.90 s. The median of `tutti submit` is 0.06 s in one run, and 0.10 s in the other |
| power loss of the machine with every leader | 1.01 s |
| that machine partitioned, both ways or one way | 0.83 s, 1.04 s |
| that machine paused for 6 to 16 s | 1.32 s |
| its disk held to 20 operations a second | **2.17 s** |
| the leaders cut only from the agents, or the parent's from the clusters', both ways or one way | 0.42 s, and no start was lost |
| a round trip of 40 ms between all machines | 1.44 s as the leaders are restarted, and 1.05 s if their machine is then lost |
| a rolling restart that adds nodes | 0.38 s |
| the machine with every leader destroyed, and replaced | 0.78 s. The new one caught up within 2 s of its start |
| all three scheduler machines cut off or paused, or power loss of them or the whole site | the busy schedulers answered within 1.8 s of the heal or the restart |
| agents' machines cut off for up to 28 s, or paused for up to 25 s | 0.69 s. Whole listings were refused for 10 s or more, while a start was in doubt |
| an agents' machine without power, and then the leaders' too | 0.46 s |

Most elections came 0.6 s after the leader fell silent, and none later than 0.9 s.

The gap between the starts of a workflow's scripts had a median of 28 ms or less, and was at most 0.60 s with no slow disk. While
one agents' machine was held to 20 disk operations a second for 45 s, it reached 3.5 s. Then 21 starts came too late, and were requeued.

## Under faults

| run | commit | result |
| --- | --- | --- |
| `tutti explore --first 16000000 --seeds 15000` | ab1bf17 | No failure, over 197,000 jobs and 105,000 joint starts. |
| `go test -tags planted ./internal/lab/explore` | ab1bf17 | All 34 planted bugs are caught. |
| `model/check` | ab1bf17 | No violation in 851,466 states. All 12 planted design bugs are caught. |
| [`check run`](../docs/checking.md): `single` and `any` twice, `lone` and `outage`, on seeds 911 to 916 | ab1bf17 | 17,435 jobs, 674,000 calls and 211 faults. **One check of 12.8 million fails:** a job was [charged one node-second too little](../docs/scheduling.md#what-a-job-is-charged). The slowest answer that no fault excuses took 1.03 s. With half the cores, answers **took over 2 s** (765a70e). |
| 45 minutes on real processes, with 316 random faults | 525ad1f | The audit passes, over 3,138 joint starts. 75 starts were given up, each near a fault. The largest replica peaked at 142 MB. |

The 45 minutes are this, with 40,000 jobs queued.

```sh
tutti gen site --compress 10 -o s.toml
tutti gen --site s.toml --duration 45m --compress 10 --faults 8/m --queries 20/s --seed 181 -o t.jsonl
tutti bench --site s.toml --trace t.jsonl --out run
```
