# Where the time goes

## The question for separate machines

On one machine, 256 real agents take 1.9 s from T to the last rank, but they share 32 cores, so every cost shows as CPU. With a core for each node, what is
left of the brief's own workflow, 512 nodes on Basalt and 64 on Corvid? Is it the work on each node, the first node that talks to all the others, or the schedulers?
The smallest cluster that answers this has 576 cores for those nodes.

## The run

Harrowgate at full size: 10,000 nodes, 40,000 jobs queued, and five further workflows a second. Three machines of four cores had one replica of every scheduler.
One had the client and the 9,424 simulated nodes. The other 576 nodes were real agents, four to a machine of four cores, on 144 machines. No other job fitted those nodes, so this
is the main job without its wait in the queue, which only [the simulator](../docs/performance.md) measures. The workflow is a hetjob whose script calls `srun` once, for one rank on each node.

The tool is [`benchmarks/wide-start`](../benchmarks/wide-start). The agents' program was swapped three times, so the two versions took turns, four runs at a time.
The machines were virtual, 1.4 to 2.5 ms apart, and their traffic went through tunnels that use their cores. That also counts each byte twice.

Each cell is the median of eight runs, in ms from the call of `sbatch`: when half of the nodes had got there, 90%, and the last.

| phase | before, 0a799e33 | with forwarders | the limit |
| --- | --- | --- | --- |
| T is agreed, and comes | 34 | 30 | 10 |
| a node's watchdog starts | 158, 170, 222 | 108, 116, 164 | needed only before T |
| its listener starts | 182, 208, 355 | 126, 150, 320 | the same |
| the script starts | 187 | 147 | 16 |
| a node's supervisor starts | 893, 989, 1,111 | 670, 734, 941 | needed only before T |
| **its rank runs** | 1,158, 1,192, **1,325** | 922, 946, **1,060** | **35** |
| the last rank, in the best and the worst run | 1,121 and 3,344 | 906 and 1,711 | |
| `srun` has returned | 1,416 | 1,108 | 40 |
| **`sbatch --wait` has returned** | **2,418** (2,194 to 4,772) | **1,774** (1,478 to 3,596) | **55** |

The limit counts round trips of 2.5 ms, and 3 ms to start a small program, which we measured there. Agreeing takes four round trips, and the order to go one more. Then come the script, `srun`, two levels of
a tree at two round trips each, and the rank. The end needs two round trips to gather the exits, and six to confirm, save and tell them. So the start takes 30 times its limit.
The watchdogs' 50 ms is no gain of ours: nothing before the listener changed, and the older program's second four runs met a busier host.

| from the submission until 90% of the ranks run | computing | on disk | kept by the host | idle | sent by each |
| --- | --- | --- | --- | --- | --- |
| machines with ranks, before | 13% | 0.1% | 6% | 80% | 0.5 MB |
| with forwarders | 14% | 0.2% | 6% | 80% | 0.7 MB |
| the script's machine, before | 45%, or 2.3 s | 0.2% | 6% | 49% | 20 MB |
| with forwarders | 30%, or 1.1 s | 0% | 2% | 68% | 15 MB |
| the busiest scheduler's machine, with its other load | 30% | 0.5% | 5 to 21% | the rest | 6 MB |

Sending is part of computing here, since the kernel and the tunnel do it on the same cores. Beside these runs, 1,139 submissions of other workflows took 9.9 ms at the median, and 44 ms at the 99th percentile.

**The nodes mostly wait, and for three things in turn.** The times are from the fastest run.

1. Until 300 ms, for the slowest listener. `srun` learns no address until every node has given its own.
2. Until 650 ms, for `srun` to reach the slowest node, since it starts no task before it has reached all. The survey of routes runs meanwhile, and takes a third of every machine.
3. Until 750 ms, for the script's machine to send each node its launch, of about 10 kB.

**The last were last because their hosts stopped them.** In all 16 runs, the machine with the last rank had lost 37 to 82% of its time to its host, against 6% for all. It had no more work, and no fault.
Each of the three waits meets such a machine anew, so the tail counts three times.

## What we changed

The script's machine was the only busy one. It made a TLS handshake with every node three times: for the survey, for the step, and for the roll at the exit, which alone took 700 ms.

| option | |
| --- | --- |
| a cheaper handshake, with a shared key | Go's TLS has none, and the cost would still grow with the nodes. Not built. |
| survey the routes later | A cut before the survey would be blamed on the job. That buys speed with a fix. Not built. |
| a tree in which each node starts its children's tasks | Every rule about a lost node would need a second form. Not built. |
| some nodes forward the caller's connections, as streams of one (chosen) | All above the connection is as it was. Whatever fails through a forwarder is tried again directly, so nodes that cannot reach each other still work. |

A piece that may outlive a node has no forwarders, since the tasks behind a lost one could not be stopped. Two levels are enough: 6,000 nodes need 77 handshakes at each.

Two small changes came with it. Listeners no longer wake for the survey's silent connections, and a link has no buffer of 64 kB. We did not time those two alone.
Forwarders alone, on one crowded machine with 128 agents, took `srun`'s CPU from 410 to 220 ms, and the last rank from 2,015 to 1,536 ms.

On an idle machine of 32 cores with 256 agents, the release and 42c7efbe then took turns, three times each. From T to the last rank took 2,030 ms (2,020 to 2,062) and 1,555 ms (1,503 to 1,613).
A node's CPU went from 268 to 221 ms, and `srun`'s from 752 to 329. The goals of 300 ms and 30 ms are far off.

We had expected the forwarders to halve the start. They halved the script's machine's work, and took only a fifth off the start, because the waits for the slowest node were behind it.

## What stands in the way

- **Three waits for the slowest node.** Watchdogs, listeners and the survey could all come before T, where T is some way off. The launch could be sent as each node is reached, and only a short word to go at the end.
- **140 ms of CPU on each node.** On one machine a profile gave no large item: three starts of the program, the Go runtime's threads and collector, the survey's 64 connections, and walks of `/proc`.
- **The end takes 670 ms** after `srun`: the roll, and then every node's watchdog must stop and say so, which is two more waits for the slowest.

## Our own mistake

A first run of the same size was lost, but for the machines' load and three runs' totals. We gave the machines back in the same breath as we fetched their files, and the one with the ranks' times was too large to fetch.
That load showed the script's machine at 3.5 of its 4 cores while the rest idled, and we chose the forwarders by that. So the table for the older program was made afterwards, in the second run.

# With the launch ready before T

## On one machine, before

`benchmarks/wide-here` ran 224 agents on an idle machine of 32 cores, with the program of 2c5ccf3a. Each cell is the median of three medians of three runs, in ms: half of the nodes, 90%, and the last.

| phase | from a promised T | from the submission, for a start at once |
| --- | --- | --- |
| a node's watchdog starts | before T | 184, 240, 291 |
| its listener starts | 10, 12, 210 | 304, 340, 480 |
| the script starts | 197 | 470 |
| a node's supervisor starts | 756, 872, 892 | 954, 1,024, 1,034 |
| **its rank runs** | 997, 1,060, **1,090** | 1,150, 1,208, **1,305** |
| the cores were computing, until the 90% | 90%, or 126 ms a node | 89%, or 150 ms a node |

The cores were busy and the disk idle, so each node needs less to do. The last were last because they had to wait for a core.
The limit is 224 starts of the rank, at 5 to 10 ms each on 32 cores, after those of the script and `srun`: 50 to 85 ms.

The fixes of format 9 had cost nothing that shows. In turn with 2c5ccf3a, 69cfa40e took 1,063 to 1,123 ms against 989 to 1,176 with a smaller rank,
and finished 2,681 to 3,039 workflows a second against 2,358 to 2,990. Its `srun` had 91 MB, against 72.

## On one machine, after

This is 1428bc94, measured in the same way. In turn with it, 2c5ccf3a took 1,061 to 1,107 ms from a promised T, and 1,220 to 1,538 at once.

| phase | from a promised T | from the submission |
| --- | --- | --- |
| a node's watchdog starts | before T | 182, 233, 273 |
| its listener starts | before T | 282, 338, 433 |
| the script starts | 38 | 394 |
| a node's supervisor starts | before T, but the script's own at 79 | 408, 478, 592 |
| **its rank runs** | 188, 223, **275** (252 to 276) | 772, 803, **850** (831 to 854) |
| the cores were computing, until the 90% | 75%, or 22 ms a node | 89%, or 99 ms a node |

The launch ahead and the ready step together gave 306 and 956 ms, at 9aff56b0. The rest came from a cheaper watchdog and from no longer repeating the survey.

What stands in the way is still CPU. From a promised T, 5 to 10 of a node's 22 ms are the rank itself. The rest is its four processes waking, and the first nodes' supervisors ending while the last still start.
A start at once also starts the program three times on each node, and surveys its routes. For 500 ms, a node could have 60 ms.

With a rank that is a tiny C program, 554a0cb1 took 182 to 216 ms from a promised T, and 755 to 925 at once. In turn with it, 2c5ccf3a took 992 to 1,268, and 1,140 to 1,494.
The same runs finished 2,981 to 3,253 workflows a second, against 2,819 to 3,453, and 286 to 330 real scripts, against 254 to 308.

## The second question for separate machines

On one machine the start is bound by CPU, and on separate ones it was bound by three waits for the slowest node. With [the launch](a-step-that-is-ready.md) ready before T, what is left there, from a promised T and from
a submission? And how does it grow with the nodes, from 18 to 576, and to 2,304 with four agents to a core? One machine cannot tell, since its time grows with the nodes whatever we do.
The smallest cluster that answers this is the same as before: a core for each of 576 nodes, and four machines for the schedulers and the client.

## On separate machines

The machines were as in the first run, 1.1 to 2.3 ms apart, but those of the schedulers had eight cores. Two sites ran side by side, each with Harrowgate's queue and five more workflows a second, and took turns two runs at a time.
Each cell is the median of eight runs, in ms: half of the nodes, 90%, and the last.

| phase | from a promised T, 2c5ccf3a | 60f1913b | from the submission, 2c5ccf3a | 60f1913b |
| --- | --- | --- | --- | --- |
| T | 0 | 0 | 50 | 50 |
| a node's watchdog starts | before T | before T | 223, 236, 282 | 166, 181, 219 |
| its listener starts | 0, 5, 22 | before T | 241, 257, 397 | 180, 200, 353 |
| the script starts | 19 | 8 | 248 | 196 |
| a node's supervisor starts | 426, 446, 679 | before T | 707, 744, 915 | 197, 221 |
| `srun` has every address, and starts its own | | 41 | | 492 |
| **its rank runs** | 574, 591, **758** | 130, 138, **193** | 920, 935, **1,013** | 761, 770, **1,001** |
| the last rank, in the best and the worst run | 502 and 1,046 | 123 and 512 | 846 and 1,983 | 608 and 1,170 |
| `sbatch --wait` has returned | 1,433 | 728 | 1,645 | 1,348 |
| the limit, as counted above | 20 | 20 | 35 | 35 |

| until 90% of the ranks run | promised, before | after | at once, before | after |
| --- | --- | --- | --- | --- |
| machines with ranks: computing | 17% | 16% | 15% | 14% |
| kept by the host | 3% | 4% | 2% | 3% |
| kB sent by each, counted twice | 640 | 130 | 690 | 480 |
| the script's machine, in the first three runs: ms of CPU | 1,010 to 1,140 | 290 to 390 | 1,080 to 1,350 | 640 to 920 |
| MB that it sent | 15 | 2 | 15 | 3 to 5 |

Disks took under 1%, and the rest was idle. **With T promised, the start is four times as fast. A start at once is no faster at its last rank,** and a sixth faster at its median.

**The last were last because their hosts stopped them,** as before. In the new program's 16 runs, the machine with the last rank had lost 19 to 85% of its time to its host. The same five machines were nearly always last.

| nodes | 18 | 72 | 288 | 576 | 2,304, at four to a core |
| --- | --- | --- | --- | --- | --- |
| ms from a promised T to the last rank | 100 | 96 | 157 | 193 | 442 |
| from the submission | 252 | 474 | 521 | 1,001 | 2,366 |

The smaller sizes are medians of three runs. From a promised T, 32 times the nodes take twice the time. A start at once grows faster than the logarithm.

## What stands in the way now

- **From a promised T, 33 ms pass before `srun` calls anyone.** They are the starts of the shell, of the tool's own marker and of `srun`, and four round trips to the other het group.
- **Then 90 ms go on reaching every node and telling it to go.** The script's machine was 51 to 60% busy, much of it in the tunnel that carries each packet. We have since gathered a forwarder's small writes.
  The rest is one wait for the slowest node, which the promise that no task starts before all are reached demands.
- **For a start at once, the order reaches a watchdog 115 ms after T,** and 55 ms even for 18 nodes of an idle site. Every node must first rehearse and answer, and the parent must then save its go.
- **The addresses reach `srun` 140 ms after the slowest listener has started,** by way of its agent and the cluster's leader.
- **The survey then runs beside the step,** and no connection has been kept yet. That part takes 270 ms, against 90 when the survey is over. Putting it off would let a cut be blamed on the job, so we did not.

## Our own mistakes

All ten leaders of both sites were on one machine, whose host took 15% of it and whose load was 17. So the schedulers were slower than one site's would be, for both programs alike.

We then ran a third site with no queue, moved its leaders, and drained the nine slowest machines, to see the start without a tail. It showed nothing of the kind. Other machines were stopped by then,
and a job of 576 nodes was packed 15 to a machine. That took 275 ms from a promised T, and 885 at once. Jobs of 18 and 72 nodes took 110 and 165 ms, and 269 and 467. One of 2,130 took 688 and 1,969.

The cluster was held for 17 minutes, and cost 169 core-hours.
