# Why the target, turnover and age miss their goals

These misses had no cause, or only a guess. We took suspects away in scratch builds, or counted. A model ran all of it.
We changed nothing in the product. [The manual](../docs/performance.md) has the last figures. The *timed machine* is an idle virtual one with 32 AMD EPYC cores.

## The target

Three facilities had waited 0.04 longer than one site on two seeds, and [we had two guesses at why](guests.md#the-target). These are `benchmarks/coupling` at 35e1c0b5, on seeds from 5101.

| | wait ratio | points on all nodes | on the worst cluster | error of the first T, s |
| --- | --- | --- | --- | --- |
| three facilities | .98, .99, .99, 1.01 | 0.5, 0.2, 0.4, 0.6 | 1.2, 0.9, 1.3, 1.1 | 439, 249, 232, 249 |
| the same traces, with other draws of prologs | .93, .99, .99 | 0.5, -0.2, 0.0 | 2.0, 1.1, 1.1 | 378, 307, 246 |
| no distance | .98, 1.01 | 0.4, -0.3 | 1.0, 1.2 | 472, 272 |
| one site | .99, .98, .98, .98 | -0.2, 1.3, 0.1, 0.3 | 1.6, 1.9, 1.0, 1.4 | 385, 253, 240, 237 |
| that with no prologs, on the last two seeds | .98, .98 | 0.1, 0.2 | 0.8, 0.3 | 215, 272 |
| three facilities with no [reach](reach.md) | 1.03 | 0.5 | 0.7 | 185 |

**The ratio is 1.0 give or take chance.** Other draws moved it by 0.05 on one trace. Three facilities less one site is -0.004, 0.019, 0.004 and 0.033, and on 5,000 nodes -0.016, 0.027, -0.033 and -0.014.
So the gap that we set out to explain does not hold up. Seeds 5301 to 5305 gave .956, .978, 1.001, 1.005 and 1.027 at a2f17fc4, and .984, .992, 1.008, 1.007 and 1.026 at 82c7c659.
The mean of all fourteen is 0.997, so about half of all seeds will miss.

**The worst cluster** is chance and spares. Other draws took Fenwick from 0.07 points to 1.98. And a piece of one node has two spares, so the three smaller clusters, with their small pieces, pay most. On the first three seeds:

| spares | those clusters' mean loss | the worst cluster's | late for their first T |
| --- | --- | --- | --- |
| **as they are** | 0.65 | 1.2, 0.9, 1.3 | 1 of 10,625 |
| the same, with other draws | 0.80 | 2.0, 1.1, 1.1 | 2 of 10,757 |
| one fewer | 0.37 | 0.8, 1.1, 1.1 | 1 of 10,999 |
| none | 0.10 | 0.6, 0.6, 0.9 | 9 of 11,431 |

One fewer looks better, and is the next thing to try. We first looked only at Tern, where its gain is within the noise, and left the count alone.

**The first T's error** is the reach's, with or without borders. Without it, two traces of 5,000 nodes with bursts of tiny workflows went from 2,753 and 1,342 s to 183 and 186, but from ratios of .95 and .99 to 1.15 and 1.07.

## Turnover

[The load](turnover.md#the-problem) ran for 8 s on the timed machine, three times in turn.

| | finished a second | ms of CPU for each | GB | p99 of `status`, ms | the parent's loop; a child's |
| --- | --- | --- | --- | --- | --- |
| afbd277e | 3,326–3,613 | 2.1–2.4 | 1.6–1.7 | 30–39 | 56–61%; 85–92% |
| 35e1c0b5 | 5,030–5,425 | 1.2–1.3 | 2.5–2.6 | 75–91 | 81–84%; 78–84% |
| with `GOGC=40`, and so no pacing | 3,902–4,484 | 1.8–2.0 | 1.0 | 97–108 | |
| afbd277e, in batches of 25 | 5,186–5,282 | 1.9–2.0 | 1.4–1.5 | 16–24 | |
| 35e1c0b5, in batches of 25 | 4,174–4,433 | 1.7–1.8 | 2.0–2.1 | 17–26 | |

- **The rate and the CPU.** Each leader's loop takes about 160 µs for a workflow, and the goal leaves 125. No function in the loops has over 4% of the leaders' samples to itself.
- **The memory** is garbage that the paced collector allows. It buys a fifth more workflows, and a third off their CPU.
- **`status`** waits in one line with submissions, on a busier loop. With smaller batches it is as fast as before.
- **Writes,** by Pebble's own counts, are 39% its log, 20% flushes and 27% compactions. The kernel counts 14% more, which we take for pages that are synced again.
- **A surprise:** with only 100 workflows in flight, the last release is the faster by a fifth. Our profile of that load is flat, and we do not know why.

Keeping like workflows in order costs nothing that shows: fbf89b46 finished 4,853, 5,165 and 5,314 a second, and 82c7c659 5,506, 4,856 and 5,647.
`benchmarks/age -turnover 40000` is a like load with a client in Go. It gave 4,512 to 4,966, where afbd277e gave 782, 840 and 2,582.

**The launch.** We had said that a small program for the watchdog and the launcher could reach 20 ms. We built one, and a script went from 41.2, 39.5 and 42.1 ms to 35.0, 33.0 and 34.9.
Merely starting takes 2 ms for an empty Go program, 6 for the small one and 10 for `tutti`. So of 41 ms, the two starts are 20, bash is 3, the agent and replicas are 6, and the watchdog's and launcher's own work is the other 12.
Six ms do not pay for a second file, which an upgrade could replace under a running agent.

**The simulator** takes 19 to 21 s for an hour of Harrowgate, where afbd277e takes 11 to 14. We did not find which change did that.

## Age

Single jobs go through at 4,000 a second, so 20 million would take 83 minutes. In arrays of 100 they go at 34,000, through the same API, Raft and ledger, but with a hundredth of the keys and scripts.
From 2 to 20 million, the rate went from 32,054 to 33,846, and the bytes written for each from 1,380 to 1,590. Simulations shared the machine during the fills, but not the copies.

| rows | refill | backup | restore |
| --- | --- | --- | --- |
| 1,087 MB, of 2 million single jobs, three runs | 6.5–6.7 s | 4.9–5.2 s | 7.8–8.3 s |
| 447 MB, of 2 million in arrays, at 35e1c0b5 | 2.5 s | 1.7 s | 2.5 s |
| 4,279 MB, of 20 million in arrays | 17.5 s | 15.4 s | 21.7 s |

One TLS connection carried 919 to 1,139 MB/s. The earlier 63, 175 and 78 MB/s were of 75 MB, and much of them was fixed costs. We profiled all three on 340 MB:

- **A backup's** one goroutine takes 1.06 s to scan, most of it loading Pebble's blocks. That alone bounds it at 320 MB/s.
- **A refill's** takes 1.26 s, since it also makes a message of each row. That is 270 MB/s.
- **A restore** takes 16.5 s of CPU. It decodes each row once to check the file, and then once for each replica. Allocating is 24%, and building tables 22%.

Sending Pebble's own files would spare all that, but is no small change to how data is kept.

**Disk** has a fixed part. A restore leaves no log, and it made the store 55 MB smaller at 100,000 jobs and 61 MB at 600,000. With the log, a job has 1,010 bytes at 100,000, 678 at 200,000, 429 at 600,000 and 368 at 2 million.

**The parent's memory** is [as it was](stowing-scripts.md#what-is-left-in-the-parents-memory). A new heap profile has 5.2 KB for each workflow: 1.8 in parts, 1.3 in the spec and stubs, 0.6 in the summary, and the rest in its record and row.
Even no garbage at all would miss 0.5 GB.

**Scripted jobs** had gone through 11 to 21% more slowly than in afbd277e. Stowing is 53% of the leader's loop on that load: reading bases is about 22%, and making differences 21%.
The last runs in turn did not show the loss, with 4,876 to 5,291 a second against 4,858 to 5,022. Workflows, with two scripts each, are still taken in 22% more slowly.

## What went wrong

Our first batch was eighteen simulations at once, with 340 s for each. Two finished. They need up to ten minutes.
Two of Harrowgate's five seeds also outlasted their twelve minutes at 82c7c659, so the manual has a2f17fc4's. The other three had ratios of .986, .934 and 1.005, where a2f17fc4 had .995, .943 and .965.
