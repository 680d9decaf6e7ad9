# Answering a nudge

## The problem

Workflows of 10 s with limits of 10 minutes left 6% of three clusters idle, even in the simulator, where work takes no time. So it was the protocol.

A part that fits nudges the parent, and keeps the room for a second in case its partners follow. Mostly they do not, and the next part in line, whose partners may be ready, cannot see that room meanwhile.

## Options

Percent of node time used, in one simulated run each: three clusters of 1,000 nodes, and 4,000 workflows of 1 to 8 nodes a part.

| | Used |
| --- | --- |
| no change | 94.2 |
| a failed move rests from 30 ms, not 250 | 94.5 |
| holds claim again at every workflow's end | 90.3 |
| or hardly ever | 95.8 |
| the room is kept for 200 ms | 97.8 |
| for 50 ms | 98.2 |
| **the parent declines a nudge that is still alone after 100 ms** | 98.2 |
| the same, but only for holds | 98.4 |

A shorter timer in the child is one line. But a busy or distant parent would then ask after the room had gone to a lower job, so a shortage of CPU would change the order. The parent's answer cannot come too soon in that way,
and the second stays as a bound. A partner that is a bridge gets the whole second.

Declining waiting parts too fills 16 freed clusters to 90% in 0.5 s, where holds alone take 1.5 s. A long line of them could idle a node for 0.1 s each, so after a second of that they stop keeping room, as they did before.

We kept the claims at a workflow's end. They cost 1.6 points only while each lasted a second, and they are what gives a higher hold the nodes that come free on both its clusters at once.

## A pass that only reads

In the same load on real processes, a quarter of a leader's time laid undecided room down for one look and lifted it again. A look now uses a sum of the two timelines, which is made in one walk and kept until either changes.

A pass also changed parts' states as it went, and could send a nudge. It now has all that it decides in its findings, and the planner acts on those afterwards. It still fills three caches.
That showed one fault: a pass that quotes reset the caution that a pass which starts jobs had just learned.

## Waiting for fresh joint starts

[Under churn](specifying-the-plan.md#under-churn), 2% of starts took room that a waiting workflow could have had, because the pass ran before the parent had heard of the change. Surveys now cost little, so a pass can wait for one.

| A pass waits | Starts that did harm, of 1,160 | Promises and moves, of 2,200 |
| --- | --- | --- |
| never | 23 | 53 |
| after a run's end, until the parent has read the survey | 10 | 42 |
| and for at least 10 ms | 8 | 38 |
| or until the new joint starts have settled, within 250 ms | 13 | 30 |
| after any change, with both | 2 | 22 |
| **the same within 60 ms, with the 10 ms only after a workflow's end** | 7 | 7 |

The runs are chaotic, so a difference of five means little. We took 60 ms because a busy site never settles, and every wait there would run to its end. There is none behind over 256 entries, while the parent is slow, or for a new job, whose submitter should hear that it runs.
What stays is a change on another cluster a moment before a start, which no cluster can know of.
