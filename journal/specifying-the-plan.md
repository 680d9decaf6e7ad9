# A specification of the site's plan

Nothing said what the right plan of a site with workflows is, so no test could tell a wrong one. The test at rest gave each job its own priority, and so never met a circle of ranks.
The audit planned a pass again, but from the room and the joint starts that the pass itself had.

[The manual](../docs/plan.md) now has the rule, and `internal/lab/siteplan` has it as a program. That ranks, orders and plans by itself, over the audit's slow timeline.
Its state comes from a record, so no scheduler is asked for a usage, a rank or a span. It was written from the rule's words, by a model that had read the code of the site's order and wrote none of it.
It has one kind of node, because a record does not say which kinds a hold took. That leaves out choices of kind, spares, absent nodes and bookings.

## At rest

A drawn site has 2 to 10 clusters, and workflows of up to as many parts. Its owners have used the clusters unevenly, and two sites in three have no priorities. It is looked at ten times, after some submissions and cancels each.
Every shown start must be the specified one within 0.1 s, every hold must have moved as far as it may, and no aims may be sent.

| Code | Sites that differ | What was wrong |
| --- | --- | --- |
| the site's order, 67404295 | 2 of 300 | A job that ranked between a part and its place in the order never started. Each survey reserved it from now and aimed the part at its end, and by the pass the clock had moved. |
| vetoes, d5b0f07e | 1 of 250 | A cluster stopped answering for an urgent workflow that was asked about again while its quote stood. |
| c02daa36 | 0 of 1,900 | One more failed by a mistake of the test: a move became worth making only as time passed, and the test left 20 s of the rest out of its sum. |

The first two rows were run with [the new ranks](rank-and-usage-to-come.md) applied. At c02daa36, 40 sites whose leaders were killed also agreed. Two trials were not kept: 300 sites with three kinds of node and spares all settled,
and on 36 under a stream of workflows no job was held back for 10 s.

Queues of 400 entries differed in starts that were a month away, on three sites of six. Two of those were run again with no bound on a part's openings, and agreed. The manual says so, and the test compares two weeks.

Our own mistakes were more than the site's. We took a displaced hold to stand, a hold's first moment for its T, and a submission's sending for its arrival. And we judged a move with the old hold lifted, so the jobs that it blocked seemed due.

## Under churn

Each start and promise is compared with the plan of its instant, on 45 small, overloaded sites whose jobs end early.

| Code | Starts that took a higher entry's room | Promises and moves that did | Sites on which something due waited 10 s |
| --- | --- | --- | --- |
| 67404295 | 49 of 2,598 | 150 of 4,938 | 6 |
| d5b0f07e | 57 of 2,748 | 108 of 5,769 | 1 |
| c02daa36 | 65 of 2,805 | 133 of 5,994 | 0 |

A site that stalled is not in the counts. Each such start put a reserved start off by over two hours on average, where limits are up to an hour. In those that we read, a job had just ended early,
and the cluster gave its nodes away before a waiting workflow's joint start could follow. That is still so. In further seeds, number 128 stalled: a workflow's quotes had a higher hold's move in them, and it rested for 30 s, twice.

## The audit

A sample had all its spans before any entry, so the planner trimmed those that it kept over lower holds, or the audit would have disagreed. A span now has its rank, and nothing is trimmed.
Each job's spans are also held to the record, until the first fault or drain. After one, nodes are kept for reasons that a record lacks.

A failed node now excuses a missed start only if it failed in the last 7 s, or if too few suitable ones were left beside the runs and other holds. For a workflow with a choice, any that is not back in time still does.

| Planted bug | The old audit | The new one |
| --- | --- | --- |
| a waiting job keeps a second start | passes 300 seeds | fails seed 55 |
| a run is planned for a minute too long | passes 300 seeds | fails seed 9 |
| any failed node costs a start | passes 400 seeds | fails seed 105 |

Our first form of the third refused to arm while any node was down. The old rule caught that too, at the workflow's second promise, so it showed nothing.

## Prologs, slots and caps

The program has these among ordinary jobs only, since a workflow with a prolog has spares. Its first 30 sites found [bug 5100](bugs/bug-5100-slot-keeps-an-old-lead.md), and 150 agreed after the fix.

The audit had come to take any other user's job under a cap to be ahead. It now bounds the usage of an account's users, and blames a start while a like job surely had the turn. It compares no users of different accounts.

## Surveys in the simulator

A direct simulation surveys far less often than a real site. We gave it the real cadence, on two days of Harrowgate at a tenth.

| Seed | CPU in s: direct, real | Workflows' mean wait in min | Ordinary jobs', in h | Utilisation in % |
| --- | --- | --- | --- | --- |
| 861 | 37, 530 | 185, 191 | 18.3, 18.6 | 96.57, 96.61 |
| 862 | 24, 293 | 109, 114 | 16.6, 16.8 | 96.93, 97.02 |
| 863 | 29, 347 | 145, 145 | 17.3, 17.3 | 96.31, 96.45 |

A day of all Harrowgate takes 3 minutes, and at the real cadence had come to 23% after 20. So it costs 12 to 26 times as much, and changes waits by up to 5%.
We kept the slow cadence. It can go once a survey costs only as much as has changed.

## Runs that were cut short

On a new site, a cancelled array taught the forecasts that jobs take seconds. So did one whose tasks all failed at once. A run that is cancelled or lost is no longer learned from,
and brief runs of one shape in a row count once for the cluster. On three days of Harrowgate, each simulated by itself, the median errors for workflows were 37, 23 and 45 minutes before, 40, 22 and 43 with the first change,
and 39, 21 and 40 with both. The bounds held as often.
