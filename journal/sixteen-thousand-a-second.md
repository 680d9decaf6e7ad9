# Sixteen thousand workflows a second

## The problem

At 6,400 workflows a second, format 4 answered more slowly than 37c61f1, and at 12,800 its p99 was anything from 78 to 868 ms. The goal is 16,000 within 100 ms.
On the federation the p99 was 202 ms, against a target of 50. We suspected forecasts, joint starts and the parent's collector.

Profiles came from a crowded machine, and times from an idle one with 32 AMD EPYC cores. For the timed runs, each process also logged its loop's busy share, its longest
batch and its collections four times a second. That showed more than the profiles did. A figure is the p99 in ms of `benchmarks/harrowgate peak` for 5 s, unless it says otherwise.

## What was slower than 37c61f1

| be0a0df, at 6,400 a second | seed 901, p50/p99 | 902 | Basalt's loop was busy |
| --- | --- | --- | --- |
| 37c61f1 | 7.9/27 | 6.6/17 | 87%, 84% |
| as it was | 11.2/30 | 5.2/17 | 97%, 82% |
| with no forecast in a quote | 11.3/27 | 4.9/18 | 97%, 70% |
| with the old pace of collection | 12.5/30 | 5.8/29 | 98%, 83% |

So it was neither forecasts nor the collector, and it was not in the parent. Each batch with an ask runs a pass as far as that ask needs. Since joint starts, a narrow waiting part
is reserved too, but does not count toward the front. A log of the passes had 800 to 1,600 visits in each, nearly all to such parts, at 2 to 3 µs a visit.
Basalt ran them back to back, so an ask waited for one and then had its own.

## The collapse

The wild tails at higher rates had another cause. For each frame that it writes, Go's HTTP/2 server looks at every open stream of the connection. We allowed 4,096. So after any stall
each answer cost more, on the one goroutine that serves a connection, and more calls piled up. It was 8% of the parent's CPU in one profile. In one run at 16,000 a second,
the parent's loop was under half busy while answers took 5 s.

| at 16,000 a second | seed 901 | 902 |
| --- | --- | --- |
| before | 5,556 | 179 |
| 256 streams, 16 threads, and less work on both loops | 53 | 55 |
| the same with 4,096 streams | 107 | 71 |
| with 8 threads | 145 | 219 |
| with the old pace of collection | 72 | 429 |
| with collections begun early by hand, so that the loop need not assist | 71 | 70 |

The scan is bounded now, and not gone: it was still a tenth of an overloaded parent's CPU, but shared among many connections. These are single runs, so they rank only what differs by a factor of two. Collecting early cut the parent's assists from 463 to 94 ms in a run of 10 s, but gained nothing in those of 5 s. It is not kept.

The work that left the parent's loop is a submission's check and digest, and the copy of its answer: a sixth of the loop. The key's lookup, a tenth, stays.
Elsewhere it would race with the write of the same key. On the child, each answer summed the work ahead twice, following a pointer for each of 1,800 users. The two numbers that it needs now lie in the heap's own entries.

## The federation

The parent's loop was a quarter busy, and that of the cluster with 100,000 nodes 89 to 92%, with batches of 60 ms. We logged that cluster's passes on Harrowgate at 16 times its size.
The machine was crowded, so the seconds below show shares and not speeds.

| found | change | the loop's seconds in 25, before and after |
| --- | --- | --- |
| A pass counted 1.2 ms and took 9, for its cache misses. Its rest of 10 ms was over as it ended | It rests for the time that it took, if that is more. A simulated pass takes none, so seeds still repeat | whole and focused passes: 13.3, 4.0 |
| The room that this made went to asks, which each planned the same front of 1,000 parts, to be put off at its end | The *frontier*, below | passes for asks that went past the front: 6.3, 2.2 |
| With one node absent, each entry's span was lifted and laid again, to look for a loan that it could not have | It asks the loans first | 2.2 of the 8.4 in passes, and then next to none |

The longer rest has a price: on such a cluster a freed node waits up to 40 ms for its pass, where it waited about 10.

**The frontier.** A costly pass notes the rank at which it left the front, and copies its line. For 50 ms, a new workflow that ranks behind that, and has no start within the horizon in that line, is put off with no pass.
We had [turned down](agreeing-in-milliseconds.md#bottleneck-1-passes-not-commits) quoting from the last pass, because T would depend on timing. This gives no T. At worst a workflow whose turn came within those
50 ms hears `waiting`, and is promised a second later. Its part is reserved from the moment that it is queued, as before.

## Bounding the parent's batches

| in one batch | before | now |
| --- | --- | --- |
| a new leader's start | every workflow, and every task of every array | the promised and running ones. Standbys keep the sets as they load rows |
| steps after a burst of quotes, holds or reports | all, up to 4,096 | 256, and those of workflows that start within 3 s or have started |
| surveys | all that had come, at 1,024 parts a message | 128 parts |
| looking for a task to let in | 20,000 for each array | 1,024 |

A submission's first step is not put off, because its early asks must share a batch with its rows.

**Still unbounded:** a link that opens takes all its promised and running workflows at once, since a query must not be answered from before the silence. `BenchmarkNewLeader` has 10,000 promised
and 200,000 waiting. Its longest batch was 38 ms, and its start 17, so the bound of 20 ms holds up to about 5,000 promises on one cluster.

## Where it ended

Times are p50/p99 in ms, for all answers. Versions ran in turn. "Before the frontier" has every other change but the one to loans.

| load | 37c61f1 | before the frontier | b4cefd1 |
| --- | --- | --- | --- |
| 6,400 a second, seeds 901 and 902 | 8.2/20, 8.0/22 | 8.5/29, 6.5/22 | |
| the same, 20 minutes later | 6.7/18, 5.3/15 | | 4.9/12, 3.9/14 |
| the same, with only the frontier turned off | | | 5.6/14, 4.5/12 |
| 16,000 a second | not run | 6.9/41, 15/74 | not run |
| `half-far`: 2,000 a second, 55% promised | 43/158 | 30/71 | not run |
| its promises | 68/166 | 45/74 | |
| `half-far` on a starved host, two seeds | 83/240, 71/210 | 53/146, 57/162 | |
| federation, seed 901, where be0a0df had 14/68 | | | **16/64** |
| federation, seed 833 | | **25/139**, with counted rests | **43/211**, on a starved host |

So the frontier shows in Basalt's busy share at 6,400 a second, 71% against 97%, and hardly in the answers. The rest of the gain came with other changes between the two sets, among them shorter slices, and we did not separate them.

**The federation still misses, and we cannot show that it gained.** Its largest child's loop fell from 89% busy to 72%, but in the meantime deep surveys came to run every few seconds, and the parent's loop rose from 24% to 43%.
The site takes 20 of 32 virtual cores, the driver itself lags by 10 ms at p99, and even a small cluster has batches of 17 ms. Four other runs met a host that withheld 186 to 1,296 core-seconds. Their p99 was 1.2 to 16 s, and one never finished.
On Harrowgate at 16 times its size, crowded, one run each gave 303 before, 66 with the longer rests and shorter slices, and 38 with all.

**16,000 has no headroom.** The parent's loop is then 93 to 98% busy. Over 10 s, one run of the first build had a p99 of 281 ms, from a last second in which both the driver and the parent were collecting.
At 20,000 a second it was 1.5 s. On a machine that others kept half busy, 16,000 took 4 to 5 s. Every request was answered in each of these, and the audits passed.
