# A promised workflow moves ahead of its owner's earlier one

**Fixed for up to 16 like workflows.** It was [first seen across sites](bug-3400-a-promise-that-stops-moving.md), and taken for a fault of partners. It needs neither a partner nor a fault.

One user sent twelve like workflows to two simulated clusters of four nodes, among 24 jobs that ended early. Over 25 seeds, these many of the 275 pairs of neighbours started in the wrong order.

| Change | By over 1 s | By over 5 s |
| --- | --- | --- |
| none | 21 | 6 |
| a hold [rests](../rest-after-a-failed-move.md) for 0.25 s at most after a failed move | 19 | 6 |
| for 0.02 s | 10 | 3 |
| a hold that rests, or has nudged in vain, still claims earlier room | 3 | 1 |
| a move must gain 0.5 s, and not 5 s or a tenth of the wait | 11 | 3 |
| the last two together | 0 | 0 |

So two rules explain all of it. The first keeps nodes from idling for a move that partners cannot make, and the second keeps a promise from changing for little gain. No promised start is late for either.

Both stay. Without the first, a generated day on three clusters of 300 nodes used 96.70%, 96.67% and 96.92% of them with three seeds, and not 97.28%, 97.08% and 97.66%.
`check run --plan partners` demands this order of a home's like workflows, and failed for it with seed 2.

## The rule

Twins have one owner, priority, begin time, deadline and limit, and the same pieces but for their scripts. Room that suits one suits its elders too. Only the parent knows that a move is possible on all clusters, so the rule is there, and no planner or message changes.

- A twin whose move would pass an elder is declined. That elder is asked at once, rested or not, and moves for any gain. The younger asks again just behind it.
- An elder that is asked twice and does not move is passed. So none is held up by one that cannot move.
- An elder that starts within 7 s can no longer move, and the younger takes no start before it.
- A first promise goes behind all promised elders, and moves from there.

In the first design (570c8130) a first promise gave way as a move does. That kept the order too, but a submitter waited through the elders' moves.

| | before | first design | kept |
| --- | --- | --- | --- |
| pairs out of order in the load above | 21 of 275 | 0 of 1,650 | 0 of 1,100 |
| six twins across two sites, no two side by side | 10 of 50 | 0 of 400 | 0 of 200 |
| node time used by short workflows | 96.5% | 96.9% | 96.4% |
| the same with one user, on three seeds | 97.0, 95.6, 93.2% | 97.0, 96.5, 95.0% | not run |
| [two days of Harrowgate at a tenth](../order-that-cannot-be-kept.md#moves-are-not-in-order), busy and waits | | no change | no change |
| with ensembles, seeds 4221 to 4223: busy | 96.76, 97.07, 97.06% | 97.10, 97.00, 97.32% | 96.80, 97.01, 96.85% |
| workflows' mean wait there, in minutes | 95, 105, 88 | 98, 110, 88 | 97, 112, 89 |
| rounds for a first promise with seed 4221, mean and most | 1, 1 | 1.010, 5 | 1.001, 2 |

The plain days do not seem to meet the rule, so we added `--ensembles 80 --ensemble-size 12`. Over seeds 4221 to 4229, nodes were 96.89% busy before and 96.87% after, and new jobs waited 504 and 506 minutes.
Workflows waited 88.8 and 91.2 minutes, and longer on eight seeds of the nine. So our guess that the rule is free was wrong by about 3% of the wait on that load. We did not measure why. One first promise took 4 rounds.
All of these are simulated. The rule was not timed on real processes.

## What stays

- Unlike workflows pass each other as before.
- So do twins while over 16 are promised. To keep a line in order, one gap may have to move all of it, so that work needs a bound. We tried no other.
- Workflows with alternatives, ranges, a fixed start, a reservation, urgency or a piece on Slurm have no twins.
- An elder that is not promised is not waited for, nor is one whose move is refused after the younger's holds were sent.

**Tests.** `TestAnOwnersTwinsKeepTheirOrderThroughMoves`, `TestTwinsKeepTheirOrderAtAPartnersSite` and `TestATwinGivesWayOnlyToAnElderThatCanMove`. `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersShorterOne` is an expected failure.
