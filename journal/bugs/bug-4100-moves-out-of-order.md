# A promised workflow moves ahead of its owner's earlier one

**Open.** It was [first seen across sites](bug-3400-a-promise-that-stops-moving.md), and taken for a fault of partners. It needs neither a partner nor a fault.

One user sent twelve like workflows to two simulated clusters of four nodes, among 24 jobs that ended early. Over 25 seeds, these many of the 275 pairs of neighbours started in the wrong order.

| Longest rest after a failed move | By over 1 s | By over 5 s |
| --- | --- | --- |
| as built | 21 | 6 |
| 0.25 s | 19 | 6 |
| 0.02 s | 10 | 3 |

So [resting](../rest-after-a-failed-move.md) explains about half. The rest is probably that a hold which has nudged in vain claims no room, which we did not test.
Both rules keep nodes from idling for a move that partners cannot make, so a cure must be weighed against that. No promised start is late for it.

**Test.** `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierTwin`.
