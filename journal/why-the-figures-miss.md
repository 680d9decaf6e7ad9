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

## Urgent work across facilities

This had been measured only [on one site](evicting.md#numbers). The site here is that of `coupling target`, with an account that has 100,000 `urgent_node_hours`.
The build is 09a040d1, and also printed the room that each urgent quote saw.

```sh
tutti gen --site s.toml --seed 5501 --duration 2h --node-failures 100/d --prolog 10,140 --sick 0.01 \
  --preemptible 0.4 --urgent-starts 6/h -o t.jsonl
tutti sim --site s.toml --trace t.jsonl --no-compare --out run
```

| an hour | seeds | on time | spanned facilities | each seed's median wait; the longest | emptied for each asked | busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 5501 to 5508, two hours each | 95 of 95 | 94 | 96–111 s; 140 s | 0.77 | 90–92% |
| 45 | 5511 and 5512, one hour each | **81 of 84** | 83 | 109–112 s; 226 s | 0.67 | 87–90% |

Beyond the grace and the longest prolog, the median wait was 0.2 to 0.3 s. None was refused, and every audit passed. A node in its prolog does not count as busy. These runs are shorter than the target's six hours, and lose no leader.

The three late ones were 28, 83 and 88 s over grace and prolog. Each had room within 6 s at its first quote, so none lacked victims. Each had a prolog that began 108 to 153 s after submission.
In two, a prolog had failed before the start. We did not trace why the third's began late.

## Without prologs

These are the manual's loads and seeds at a2f17fc4, unless a row says otherwise.

**The first T's error** is mostly the reach's here too. A scratch build had `reachPerPart` at 0. On seed 5301, each cell has seconds as it is, and with no reach:

| | median error | median notice | workflows' mean wait |
| --- | --- | --- | --- |
| Harrowgate, four hours at 09a040d1 | 375; 0 | 84; 0 | |
| small clusters, 2 parts | 996; 111 | 595; 58 | 6,251; 6,835 |
| 5 parts | 2,962; 1,076 | 1,470; 396 | 9,015; 12,281 |
| 10 parts | 4,143; 1,731 | 1,929; 799 | 11,611; 17,208 |

With no reach, the first two rows meet the goal for the error and miss that for notice. With five and ten parts, 36% and 42% of the error stay, and we did not measure why.

**The five of 2,082 that missed their first T,** with ten parts, came up again on the same seeds. The record gives one reason for each one's released hold: a job with a higher admin priority took its nodes.
That was 25 to 134 minutes before T, and [the promises](../docs/promises.md#appointments) allow it. The reach is not to blame: without it, seed 5301 had 6 late of 661, in place of 1 of 694.

**Workflows from 256 nodes** pay for their own joint start. We had guessed that narrow ones take their room by the reach. So we split every narrower workflow into ordinary jobs, and left only the wide ones coupled:

| seed | 5301 | 5302 | 5303 | 5304 | 5305 |
| --- | --- | --- | --- | --- | --- |
| wide workflows | 122 | 118 | 108 | 102 | 99 |
| their mean wait uncoupled, s | 49,076 | 38,756 | 29,149 | 49,071 | 45,292 |
| the ratio, with only them coupled | 1.049 | 1.048 | 1.066 | 1.001 | 1.067 |

The median is 1.05, where the whole load has 1.06. Uncoupled, the large piece alone accounts for 99% or more of that wait. We did not measure which step of the joint start adds the rest, nor how much of it is chance.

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

**The simulator** takes 19 to 21 s for an hour of Harrowgate, where afbd277e takes 11 to 14. We profiled one run of each, of `kinds cpu-plain`'s trace, on a shared machine:

| | seconds of CPU | in the planner's passes | workflows promised |
| --- | --- | --- | --- |
| afbd277e | 9.0 | 5.1 | 242 |
| 09a040d1 | 18.5 | 13.5 | 293 |
| that with no reach, on one core in place of two | 6.8 | 2.5 | |

So 8.4 of the 9.6 s more are in passes, which a real leader runs too. They are spread: visiting jobs went from 1.8 s to 3.9, visiting parts from 0.7 to 2.5, and the fair-share walk from 1.6 to 3.8.
Four fifths of the passes' time goes with the reach. But afbd277e had a reach too, and we did not find which change made passes cost more, nor count whether they are more or deeper.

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

Later we gave fourteen runs of Harrowgate under six minutes each, and they were stopped at 76 to 100%. So its error with and without the reach is compared over four hours, and not three days.
