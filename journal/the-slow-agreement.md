# Where the slow agreement waits

## The problem

The goals for a promise's p99 are 10 ms in `agree-far`, 20 in `sustained-far` and 50 on the federation. We had 20, 47 and 200 or more, and
[no cause](timing-the-corrections.md) for the rise in the second. **All three are still missed.**

## The roofline

On one machine a promise is one exchange with the client, two with each cluster and [two writes in a row](two-round-trips.md). The first write overlaps the ask.
On the timed machine, a virtual one with 32 AMD EPYC cores, a write took 0.7 ms, a message 0.3, and the client and HTTP/2 1.7. So the floor is about 4.5 ms,
and the median in `agree-far` is 6.5. On the way a promise needs the loop of each cluster three times: for the ask, for the hold, and to hear that the hold is saved.

## The trace

A scratch build stamped each step of each workflow, and each batch, pass and write of each leader. These are the means, in ms, of the slowest 3% of promises in one run of 10 s, before any change.

| | `agree-far` | `sustained-far` | the latter, afterwards |
| --- | --- | --- | --- |
| admission, and the parent's own steps | 0.4 | 1.3 | 1.0 |
| the ask waits for the cluster's loop | 2.3 | 7.4 | 5.5 |
| the pass that quotes | 1.4 | 6.0 | 5.0 |
| the quote comes back | 1.5 | 3.3 | 1.0 |
| the hold waits for the loop | 5.9 | 7.9 | 4.5 |
| "held" comes back | 1.9 | 2.2 | 1.8 |
| the holds are saved and reported | 4.0 | 16.9 | 9.9 |

So it was not the parent, whose batches took 0.6 ms at p99, nor the disk, at 2 ms. Nearly all of it was a wait for Basalt's passes, with its loop 87% busy.

- **A whole pass took 8.5 ms,** which is all that a slice may. A third was the front's 940 entries. It went four times as deep to look for holds to move, and always that far, since some hold always lay deeper.
- **afbd277e ran 7 such passes a second, and we ran 24.** They took 5% and 19% of the loop. That is the rise since that release. We did not trace the one before it.
- Most asks were for moves, for which nobody waits. One for a deep hold took a whole slice.

## Options

Each row is one run of `sustained-far` on seed 1201, so only the medians and the passes' times rank anything. The tails of like runs differ by 5 ms.

| | promised, p50/p99 | whole pass, median | kept |
| --- | --- | --- | --- |
| none of the four below | 16.8/41 | 8.5 | |
| all four | 11.0/34 | 4.2 | |
| without: look for moves only in the front or for 0.6 ms of counted work, and quote deeper ones in the background | 15.9/41 | 8.6 | yes |
| without: the sum of the line and the undecided room catches up from a journal of edits, and is not made afresh | 12.7/37 | 8.4 | yes |
| without: passes that no submitter waits for let an agreement's next step go first, for 3 ms and at most 10 | 14.9/43, on a busier host | 4.1 | yes |
| without: flush answers before a pass, and end a batch that has placed a hold before any | 10.9/31 | 3.5 | no |
| all four, and the collector paced as the parent's is | 11.2/40 | 4.6 | no |
| all four, and each replica's loop locked to a thread | 10.1/27 | 3.7 | no |

- **Flushing early** (e551e4dd) was our first guess, as it had been [twice](agreeing-in-milliseconds.md) [before](two-round-trips.md), and lost again. The waits that it removes come back at the next step.
- **The collector** ran during a third of the slow promises, but they were as slow without it. Pacing took a replica from 160 MB to 270.
- **A locked thread** also took `agree-far` from 16 ms to 13, in one run each. It cost the site 16% more CPU, which a crowded machine lacks.
- **Making way** showed no gain in `agree-far`: 16.2 ms with it, and 14.8 without.
- Two cache misses for each hold were saved too. We did not time that apart.

Surveys already found moves for the holds that passes do not reach. Over one simulated day on each of seeds 3101 to 3105, new workflows waited 10,470 s before and 10,330 after,
and new ordinary jobs 23,240 and 23,360. Nodes were 97.93% busy, and then 97.92%. Each wait rose on some seeds and fell on others, so this shows no harm and no gain.

A second reading, by a model, found that a move could now be quoted twice. A pass left its quote to the background, went on for another ask, and answered it again on coming to its hold.
The visit went by the part's state before the pass, and now goes by what the pass has decided.

## Where it ended

afbd277e and ea5be5d0 ran in turn for 10 s, on seeds 4101 to 4103. All their audits passed. We lost the third figure of the new `agree-far` by cutting its output short.

| | afbd277e | ea5be5d0 |
| --- | --- | --- |
| `agree-far`, promised, p50/p99 | 7.2/19.5, 7.0/18.5, 6.1/15.7 | 6.6/**15.0**, 6.3/**13.3** |
| `sustained-far`, the same | 21.5/54, 17.3/46, 17.3/41 | 17.0/**50**, 12.8/**38**, 11.4/**32** |
| runs of jobs in `agree-far`, with those that first fill the clusters | 1,134, 919, 987 | 1,310, 1,015, 1,125 |
| runs of workflows' pieces there | 509, 221, 352 | 652, 340, 375 |
| the same two in `sustained-far` | 1,048, 1,074, 1,286; 255, 343, 357 | 1,121, 1,107, 1,290; 523, 590, 455 |
| the site's CPU for a workflow of no length, with 6,000 unfinished, in ms | 2.37, 2.24, 2.16 | 2.00, 2.17, 1.79 |
| its writes, in kB | 48, 48, 48 | 53, 50, 52 |
| CPU seconds of all three loads | 279, 268 | 343, 334 |

So prologs, services, replaced nodes and partners cost a site that uses none no CPU that we can see. The loads with a long horizon take a quarter more, which came before these changes.
In `agree-far` Basalt made half as many quoting passes again, and two thirds more writes. We take that to be more moves, and did not count them.

## What is left

**`sustained-far`.** The slow promises come in the last seconds, when a pass that quotes visits every hold that ranks ahead, and takes 6 ms. Those passes fill half of the loop, and a promise waits for four or five.
Their profile is flat, and much of it is cache misses. Less would need Raft's answers to be taken during a pass, which is worth up to 8 ms, or a pass that does not visit each hold.

**The federation** had a p99 of 213 and 249 ms for all workflows, in two runs with the stamps. The site took 24 of the 32 cores, beside a driver that was itself 35 ms late, and ordinary jobs took 225 and 239 ms.
The largest cluster's loop was 95% busy: 43% in passes that quote, 23% in others, and 7% in aims. A visit took 13 µs there, and 2 on Harrowgate. Its leader made 110 MB of garbage a second, and batches of up to 160 ms while it collected.

`bench` ended the run of 249 ms with a failure, and we had not kept its log. That build also had the early flush. The other run passed. A third never loaded its backlog, on a host that withheld 2,000 core-seconds.
`benchmarks/federation` now prints why a run failed.

A fourth run, under the profiler and on a host that withheld 227 core-seconds, took 1,133 ms. Its audit passed, but it failed for 7 listings that the largest cluster did not answer in 10 s.
That may be the first failure too. The loop was busy for all 30 s and had only 10.5 s of CPU, so it mostly waited for a core. Of those, 1.7 s listed quotes' room, and 1.5 s grew slices.
The same process gave 9.8 s to the collector and 8 s to plans in the background.

## The federation, against the last release

afbd277e and 9dcbb35a then played `benchmarks/federation 25x` in turn, with no stamps and the same traces. Time ran out before the last run. Times are in ms.

| | seed | core-seconds withheld | workflows, p50/p99 | ordinary jobs | slowest listing | joint starts | `bench` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| afbd277e | 1201 | 276 | 2,751/10,312 | 1,151/7,992 | never | 2,549 | **failed** |
| 9dcbb35a | 1201 | 7 | 46/233 | 19/189 | 6,039 | 2,148 | passed |
| afbd277e | 1202 | 6 | 38/204 | 18/189 | 8,957 | 2,085 | passed |
| 9dcbb35a | 1202 | 8 | 47/240 | 18/226 | 6,583 | 1,767 | passed |
| afbd277e | 1203 | 59 | 52/322 | 23/230 | 8,897 | 2,156 | passed |

All five audits passed. The failure was 27 listings and 3 status requests with no answer, the first of them from the largest cluster. So the last release fails in the same way on a starved host.
On a quiet one, the slowest listing of either takes 6 to 9 s of its 10. We have not traced why. The failure whose log was lost did not come again, so its cause is still a guess.

Only seed 1202 ran on like hosts. There the new build's p99 was 18% longer, it measured 15% fewer joint starts, and its largest replica took 1,121 MB to 940. That is one pair.
