# Prologs end before T

**Problem.** Nodes need 10 to 140 s of preparing, and some fail at it or hang. T must mean that every piece is ready. [The docs](../docs/leads.md) say what was built.

## The design

- **A lead only lengthens an entry.** A part has its nodes from T less its lead, and its times are shifted where they cross the link. Passes, quotes and moves are unchanged, and the parent learns only whether a part is ready.
- **A berth is not saved.** Agents know which nodes it has, and tell a new leader. A failover at any moment costs no second prolog. The learned times are saved.
- **A new site guesses the limit,** and T moves once all are ready. A guess that is too long costs nothing but a fixed start, and one that is too short loses the start.
- **The lead is twice the longest prolog,** so that a second round can replace nodes that failed.
- **Spares are soft.** Counting them in a part's needs would have touched every quote, and would refuse a piece as wide as its cluster. A berth that lacks nodes has the first pick instead.

## Measurements

All are simulated, with `tutti gen --prolog 10,140 --sick 0.01 --ensembles 0` and 4 failures in 1,000 node-days. *Kept* is the share that started by their first T + 5 s. The *ratio* of mean waits and the *cost* in points of
utilisation are against `--uncoupled`. *Notice* is the median after a long wait, and *error* the median from the first T to the start. Runs of one policy differ by about 0.05 in ratio and 0.4 in cost, so only the error tells policies apart.

3,000 nodes for 16 hours with a health check, on three seeds, with about 1,300 promises each:

| When a narrow part has its turn | Lead | Kept | Ratio | Cost | Notice, s | Error, s |
| --- | --- | --- | --- | --- | --- | --- |
| as without prologs | 2× | 1, .9977, 1 | .97, 1.05, 1.05 | 1.1, 0.8, 1.1 | 295, 273, 303 | 616, 583, 748 |
| as without prologs | 1.1× | 1, .9954, .9992 | .96, 1.03, 1.02 | 1.0, 0.8, 1.2 | | 427, 502, 428 |
| within 120 s | 1.1× | .9993, .9985, 1 | .97, .99, .95 | 0.7, 0.9, 1.3 | 239, 235, 187 | 140, 134, 112 |
| **within 60 s** | **2×** | .9993, .9992, 1 | .92, 1.03, 1.02 | 1.1, 0.3, 1.3 | 207, 201, 196 | 231, 255, 233 |
| the same, after the fixes below | 2× | 1, .9993, 1 | .94, .97, .99 | 1.3, 0.7, 1.1 | 206, 186, 197 | 243, 247, 234 |

A lead of 1.1× missed starts that the audit found no excuse for, on two seeds. So it was not taken, although its first T is the best.

Spares, on the first of those seeds. μ is 1% of the piece. The last figure counts every appointment that was broken for a node, moved ones too.

| Spares | Health check | Kept | Ratio | Cost | Broken |
| --- | --- | --- | --- | --- | --- |
| none | yes | 1 | .96 | 0.2 | 2 |
| μ | yes | .9993 | .93 | 0.5 | 3 |
| **μ + 4√μ + 1** | yes | .9993 | .92 | 1.1 | 1 |
| none | no | .9986 | .93 | 0.7 | 18 |
| μ | no | 1 | .94 | 0.4 | 4 |
| **μ + 4√μ + 1** | no | 1 | .92 | 0.7 | 5 |

A health check finds most sick nodes before a job does, and the second round covers the rest. Without one, some spares are needed. These runs do not show that more than μ are. The larger count stays because it is too few
only once in 20,000 times by arithmetic, and one seed cannot see that. It is the first thing to try lowering.

25,000 nodes with a health check:

| Turn | Hours | Promises | Kept | Ratio | Cost | Notice, s | Error, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as without prologs | 3 | 1,114 | 1 | 1.02 | 0.0 | 306 | 2,100 |
| **within 60 s** | 3 | 1,276 | 1 | .99 | 0.7 | 183 | 541 |
| **within 60 s**, another seed | 8 | 4,151 | .9998 | .99 | 0.6 | 143 | 231 |
| the same, after the fixes below | 8 | 4,300 | 1 | .99 | 0.3 | 145 | 267 |

Workflows with [a reach](reach.md) have a first T that is hours late. They are many just after the backlog is submitted, and so the short run misses the goal of 300 s. Without reaches, at 3,000 nodes, the error fell from 501 s to 333 s and the ratio rose from 0.99 to 1.10.

## What went wrong

- The learned times were first saved in a table that the lobby also used, and so were lost at a failover.
- Waiting for half of the spares before moving T made starts wait for a second round. It is a third.
- The rule of 60 s could starve a part whose partner has a longer lead, since the joint start never comes that near. Such a part has a reach for the difference.
- An ordinary job with a choice never started on nodes with a prolog: the parent took its lead for a promise, and asked again every 20 ms. The explorer found it once both kinds of seed were combined.
- A run takes the nodes that are ready first. So a spare of another kind took a node that a later hold had counted on. Such a spare now counts for the whole limit.
- A lead of 7 s for a stage-in's grace delayed partners' prologs on a new site. Its grace is 2 s instead.
- Unequal leads can run two clusters' prologs one after the other, which costs one prolog on a new site.
- [An outage within a booking's lead](bugs/bug-2200-outage-within-a-bookings-lead.md) failed it.

## A second reading

A model that had not written this played new seeds and shapes, and read the audit.

- **The simulator flattered workflows.** Spares were given a draw of their own, so a piece of one or two nodes was ready after the shorter of two prologs, and an ordinary job was not. They now share the piece's draw. The figures above are from before that.
- **The audit had stopped looking** for delays and idleness where there were prologs. It now blames what is wrong with any margin up to a bound that the record gives, and dates a start from its first prolog. Any failed prolog had excused a broken
  promise. Now more must fail than there should be spares, or no spare may have been free. Neither change found a fault in 450 seeds.
- **A start was promised with 9 s left for its prologs.** After a failed launch with no spare, a workflow fell back to its T from before the move. That start was lost too, and the cluster then distrusted what it had learned. A fallback now needs time for one prolog.
- **A begin time was late by a long stage-in,** since the partner's turn came only three horizons before it. Its reach now covers that.
- **A stage-in was free.** Charging only the command's own time would let a fixed start with a long `prepare_limit` keep nodes idle for nothing, so the wait for the start counts too, up to that limit.

With no health check, 3 of 7,000 promises on 25,000 nodes lost an attempt to a launch that failed, and one of those missed its first T. Jobs with an admin priority took the nodes of 7, and one of those missed it.

On a half-idle site of 3,000 nodes, each kind of sickness alone cost none of 600 starts, and nor did 22 killed leaders cost any of 54. When prologs grew from at most 20 s to at most 140, three starts were given up and one missed its first T.
Each kind of node learns that for itself.

**Ensembles spoil the first T.** Their workflows are tiny, so nearly all have a reach. These are 3,000 nodes for 8 hours with no health check. In the second trace, 600 of 1,300 new workflows are in two ensembles.

| Reach | Ratio | Error, s | With ensembles: ratio | Error, s |
| --- | --- | --- | --- | --- |
| **as it is** | 1.00 | 273 | .88 | 3,610 |
| an eighth of the allowance | 1.01 | 257 | .91 | 1,496 |
| at most 30 minutes | 1.05 | 196 | 1.00 | 205 |
| none | 1.05 | 189 | 1.00 | 190 |

No row meets both goals on both traces. We kept the one with the shortest waits, and a first T that is too late.

## Two misses, with a cause taken away

These are single runs of `benchmarks/coupling one-site`, at 7a4ff5a1, on two traces that had missed a goal.

| Trace | Build | Late | Ratio | Cost on the site; on its worst cluster | Notice, s | Error, s |
| --- | --- | --- | --- | --- | --- | --- |
| 5101 | as it is | 1 of 3,570 | .99 | 0.7; 1.2 | 171 | **365** |
| 5101 | no reach beyond 10 minutes | 0 of 3,588 | 1.02 | 0.6; 1.8 | 118 | 203 |
| 5102 | an earlier one | 0 of 3,548 | .98 | **1.3**; 1.9 | 141 | 253 |
| 5102 | as it is | 0 of 3,425 | 1.00 | 0.3; 0.9 | 138 | 269 |
| 5102 | no spares | 1 of 3,859 | .94 | 0.9; 1.4 | 217 | 298 |

So the reach is why the first T is late. We had blamed the cost on spares, but it was no lower without them. One run of six hours cannot tell it to within a point.
