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

## The second question for separate machines

On one machine the start is bound by CPU, and on separate ones it was bound by three waits for the slowest node. With [the launch](a-step-that-is-ready.md) ready before T, what is left there, from a promised T and from
a submission? And how does it grow with the nodes, from 18 to 576, and to 2,304 with four agents to a core? One machine cannot tell, since its time grows with the nodes whatever we do.
The smallest cluster that answers this is the same as before: a core for each of 576 nodes, and four machines for the schedulers and the client.
