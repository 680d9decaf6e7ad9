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
