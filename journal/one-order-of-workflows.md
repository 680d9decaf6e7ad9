# One order of workflows

## The problem

Each cluster planned waiting parts in its own order, so joint starts had no fixed point where those orders made a circle. The parent looked for circles among the pushes that surveys
reported. It could not see one that went [through a job](bugs/bug-1580-circle-through-a-job.md), and four bugs came of what it remembered.

## The options

| Option | Result |
| --- | --- |
| Find more circles | It had failed twice. |
| Sort all workflows by the depth of their deepest part | Not built. On a site where every cluster goes by submit time, a later workflow on a and c would pass an earlier one on a and b. No circle calls for that. |
| Sort by depth only within each strongly connected set | Not built. It needs a search of all waiting workflows, and names for the sets that stay the same as members come and go. |
| **Keep the clusters' order while they agree, and sort the rest by depth** | Chosen, in 67404295. The parent looks only at the heads of the queues, and stops at the first circle. An aim carries one number. |

Depth counts waiting parts too. Without them a queue of nothing but workflows would go by id, whatever the fair-share. It keeps three binary digits, so that few aims change when a job starts.
[The manual](../docs/plan.md) has the rule.

## A wrong guess

Only surveys follow the site's order. We reasoned that a pass could keep the cluster's own, since a part at its joint start is in the way of nothing that it followed. That forgot the clock.
A job that is due ends a little later at each look, so it never fitted before the part that had been aimed at its end. The comparison with the specification found that within minutes.

To put parts off in passes too would have let jobs pass a part for as long as the order is stale, and made every part an entry that no pass may skip. So a survey leaves 30 s after whatever is due,
and a part that gave way keeps the kinds of node that the survey gave it.

Quotes go by the cluster's own order too. Two workflows could each be put off by the other's quoted start, and ask together again every second. That second now varies by a quarter.

## Numbers

Three simulated days of Harrowgate at a tenth, in direct mode. Waits are means in minutes, and the figures are means over the seeds. Wide is 32 nodes or more.

| Four clusters, seeds 3201 to 3209 | Busy | Workflows | Wide ones | New ordinary jobs |
| --- | --- | --- | --- | --- |
| afbd277e | 96.71% | 139 | 318 | 611 |
| the order alone | 96.86% | 140 | 327 | 608 |
| with [vetoes](undecided-room.md), d5b0f07e | 96.79% | 146 | 328 | 614 |
| with moves from surveys and the new ranks of holds, e6b15192 | 96.72% | 141 | 321 | 609 |

One seed's wait for workflows moved by up to 20% between builds, so none of these differences is sure.

| Ten clusters, seeds 3211 to 3215, with at least 5, 6, 7, 8 and 10 parts | Busy | Workflows, by seed | Wide ones | New ordinary jobs |
| --- | --- | --- | --- | --- |
| afbd277e | 95.11% | 275, 258, 378, 463, 605 | 986 | 435 |
| the order alone | 94.94% | 256, 277, 352, 439, 541 | 901 | 426 |
| e6b15192 | 94.92% | 281, 284, 366, 454, 557 | 855 | 428 |

With 8 and 10 parts the order costs 0.3 to 0.45 points of utilisation, and workflows wait 2 to 11% less. The test of fairness that sank the earlier fixes gave 236 minutes at e6b15192, beside 239 uncoupled.

## What stays

In a circle one workflow must go second, and a job that ranks between the two may then pass it. That is now the rule. A workflow with alternatives has only its chosen parts in the order,
so the others may look better than they would be.
