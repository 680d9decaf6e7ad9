# A workflow of 64 pieces stalled every leader

**Found by** a tester (a model), on real processes.

**How it showed.** On a cluster with 32 kinds of node, a leader spent many seconds on one quote and was replaced. The next was asked for the same quote.

**Cause.** Pieces that compete for kinds are a flow problem. A quote solved it from nothing at each step of the plan, and 64 more times there to count spare
nodes. The search for a chain of moves went through each piece once for every kind that it had nodes of. None of this counted as work, so no slice ended.

**Fix.**

- The flow is kept from one step to the next, and chains are found breadth first, reaching each piece and kind once.
- A split that fails names the kinds that are too few. The search goes straight to when those have enough.
- A quote has a budget. After half of it no spare nodes are counted, and then the quote ends. A search that has failed 128 splits goes on by growing leaps.
- Splits count as a pass's work, and toward sending a trial to the background. Asking only whether pieces fit no longer finds the preferred split.

**Test.** `TestAPartOfManyPiecesOnManyKindsIsQuotedInTime` has 128 kinds. It had not finished after 40 s, and now takes 0.05 s with its set-up. The plan's
property tests, against brute force, pass unchanged.

**Cost.** Such a workflow's quote may cover fewer starts, so it may be promised later. After 128 gaps that have enough nodes of the wrong kinds, its reserved
start may not be the earliest.

**Since then.** A workflow of two pieces was quoted a start 81 minutes late, behind 450 holds that took two kinds by turns. Such a search is cheap, so leaps now also wait until it has spent 16,384 looks, or about a quarter of a slice.
That part was then exact at each of nine sizes from 900 to 4,500 gaps. `TestKnownAStartBehindThousandsOfGapsOfTheWrongKindsIsNotTheEarliest` has 5,000, and is expected to fail. With no bound the stall would be back.
Our first test, with 500 gaps, passed before the fix, probably because a leap landed in the last hold.

Leaps now also wait until the tries have cost 32 looks each. A cheaper search costs about as much as a walk through the plan, which any job may take, so it is exact however many gaps there are. The known test has 40 kinds of node.

## The leaps are gone

We had said that the stall would be back with no bound, and had never compared an exact search with that of an ordinary job, which has none. These plans were built to defeat both. Each cell is one search on a busy machine, in ms.

| kinds, pieces, gaps | with leaps, and how late | exact | one wide job on the same plan |
| --- | --- | --- | --- |
| 40, 2, 900 | 1.4, 15% | 6 | 3 to 5 |
| 40, 2, 5,000 | 2, 24% | 35 | 45 |
| 256, 2, 5,000 | 10, 15% | 280 | 310 |
| 256, 64, 5,000, in three patterns | 7 to 11, up to 23% | 200 to 410 | 190 to 280 |
| the same, with gaps on only two kinds | | 24 | 44 |
| 256, 64, 20,000 | 13, 16% | 1,440 | 1,250 to 1,580 |

So since the flow has been kept between tries, the leaps have guarded against little that any job could not do, and gave a wrong start for it. We removed them. `TestAStartBehindThousandsOfGapsOfTheWrongKindsIsTheEarliest` has the 40 kinds.
The cost is in the table: on such a plan, these workflows now hold up the loop as wide jobs do.
