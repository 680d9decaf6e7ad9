# Surveys that follow change

## The problem

With 100,000 workflows waiting for 100 full clusters, the site used 19 to 21 cores after the last request. When all nodes came free, half of them stayed idle.
Every aim made a cluster survey its whole queue and send every part again, and that made new aims.

We had taken that for a loop with no end. It has one, since [the site's order](one-order-of-workflows.md), but it is far off. A round puts right only the joint starts whose predecessors were right already.
On 16 simulated clusters with 8,000 workflows, aims fell from 19,000 a second to 7,000 in 25 s of rest, and the surveys did not fall at all.

## The roofline

A part costs about 30 µs a round, between its cluster, the link and the parent. So one round of 200,000 parts takes 6 core-seconds, and a queue of 2,000 needs hundreds of rounds.
Any submission near the front begins them again. No way of sending less could make an exact plan of that size settle in seconds. The question became which joint starts need be exact.

## The options

| Option | Verdict |
| --- | --- |
| The parent plans all workflows itself | On paper: 0.5 s a plan. But it would need every cluster's jobs, and a bridge or a partner cannot give those. |
| Survey only the parts just behind those that have settled | On paper: 450 core-seconds to settle once. Deep parts would starve under any stream. |
| Send an aim only if it has moved by some share of its wait | Not built. A lower job could take room that an exact start would have kept, on any idle cluster. |
| No joint start beyond some depth | Not built. A deep workflow that fits a gap would lose it. |
| **Leave alone the joint starts on which no start can depend** | Chosen, in 8366ef8b. |

A part is *distant* if its cluster is full at some moment before its first opening. That is the argument of [lazy passes](lazy-passes.md): nothing runs across such a moment. A workflow is distant if all its parts are.
Its aim then calls for no survey, and a survey skips it for the price of one search. If one part stops being distant, the next aim says so, and its partners are surveyed in full again.
Distant parts are looked at again once after each change, at 2,000 a second for the whole site, so that their shown starts do not stay a day late.

The first 4,096 parts of a site are never distant, so an ordinary site still has [the specified plan](specifying-the-plan.md) to 0.1 s. As a check of the argument we ran the comparison under churn with no such
exemption. 7 of 1,160 starts took a higher entry's room, as with it, and nothing stalled.

## What else changed, and what each gave

Only the first row was measured in the simulator. The rest are single runs of real processes on a busy host, with 50 clusters on 4 cores.

| Change | Effect |
| --- | --- |
| Distant parts, and only changed openings are sent | 16 clusters fall silent 8 to 16 s after the last submission. The two were not measured apart. |
| A child sends a message only when the parent has read its last | It bounds the parent's backlog, which had been read 131,072 parts at a time. |
| Aims to a cluster are sent once in 0.5 ms for each cluster of the site | One survey used to wake 70 clusters for each 128 parts. |
| An aim that is put off, or is distant, is saved when it has settled, or after 2 s | Each message of aims had cost a write to disk. We first delayed earlier starts too, which a new leader must not lack. |
| A part's tier is in its queue item | A survey of the first 256 used to copy and sort the places of all waiting parts. |
| The parent reads more parts in a batch while more messages wait, and a survey tells of freed room only for 1.5 clusterfuls of parts | 90% of freed nodes were busy after 4.6 s and 16 core-seconds. It had been 6.5 s and 24, or not within 13 s. |

## Wrong guesses

- **The stall.** We suspected that each cluster kept its free nodes for different parts. That costs one second, and then [a tenth](answering-a-nudge.md). With time standing still for work, the old code filled 16 clusters in 2 s.
  The stall was the parent's backlog: an answer to the survey that mattered waited behind 200,000 parts that did not.
- **Flow control alone made it worse.** A starved parent ran few batches, and read 128 parts in each. Answers took 1.2, 2.8 and then 4.5 s, and a deep survey from the first moment went on aiming hundreds of parts at nodes that had long been taken.
- **Telling of a part again after each ask.** A workflow whose quotes are apart is asked every 30 s, so the site was never silent. The ask now says whether the parent lacks the openings.
- **A clock that is out of step** ended a joint start only because surveys kept coming. That now has a timer of its own.

## Numbers

Real processes on 8 cores of a quiet machine, with three loads side by side on other cores, which slows each. afbd277e and 8fbbc9b0 ran in turn, three times. The loads are those of `benchmarks/queues`, sent by a script of their own.
afbd277e had only 60,000 to 90,000 waiting in the first two rows, because it took them in too slowly.

| | afbd277e | 8fbbc9b0 |
| --- | --- | --- |
| cores in use 5 s after the last request | 6.3, 5.7, 6.0 | 1.18, 1.25, 1.27 |
| p99 of an answer at 50 a second, in ms | 342, 676, 668 | 11.1, 8.3, 11.9 |
| seconds until 90% of freed nodes are busy | 0, 0 and 60% after 10 to 16 | 10.0, 8.1, 8.3, with no election |
| percent of node time that short workflows use | 74.9, 87.1, 82.6 | 96.9, 97.2, 97.2 |

The same site with an empty queue used 1.4 cores in another run, so what is left at rest is the heartbeats of 203 processes.

We had wanted a refill in 3 s. It is bound by CPU: 58 to 70 core-seconds, which is 20 ms for each workflow that starts. One costs 2.4 ms where thousands share each batch, and here a batch has one or two.
The profile is flat. On the clusters, surveys and aims take a fifth, passes a tenth, and messages, wake-ups and writes most of the rest. Fewer, larger batches under load would be the next thing to try.

On three days of Harrowgate at a tenth, with seeds 3301 to 3305, nodes were 96.23% busy before and after. Workflows waited 142 and 146 minutes, and new jobs 614 and 616.

The simulator still surveys less often than a real site. At the real pace, 12 hours of that site took 148 s of CPU and not 12, with the same waits. Sending less did not help there: every end still plans the whole queue again, for several rounds.
