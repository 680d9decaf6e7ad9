# A promised workflow moves ahead of its owner's earlier one

**Open.** It was [first seen across sites](bug-3400-a-promise-that-stops-moving.md), and taken for a fault of partners. It needs neither a partner nor a fault.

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
`check run --plan partners` still demands this order of a home's like workflows, and so can fail for it.

**Test.** `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierTwin`.
