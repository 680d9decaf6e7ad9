# A window dropped a promise that could be kept

**Found by** models, by reading and in the explorer.

**How it showed.** A window took the nodes of a hold that needed a feature. The only others with it were held by a workflow that could have used any. The first lost its start.

**Cause.** Holds were fitted again one at a time, and one that kept its own nodes never moved.

**Fix.** A hold that finds no room chooses before all that overlap it, which then choose again, those with the fewest kinds first. If any is left without, nothing changes. Bookings
and higher priorities [go first](bug-121-drain-fails-a-booking.md).

**Test.** `TestAHoldMakesWayForOneThatHasNoOtherNodes`.

**Cost.** A drain or window may lay up to 4,096 holds down once more.

**What stays.** This is one round of choosing, and not a search. Placing intervals on kinds of node is NP-hard, so some layout may still be missed.

A booking also fails if a cluster's scheduler is away from just before its start until after it. Nodes are named and given go in those seconds, all clusters or none, and
a booking may not start late. Giving go earlier would only move the moment. `TestKnownABookingIsLostToAnOutageAtItsStart` is expected to fail.

**Since then.** `TestKnownAWindowDropsAHoldThatAChainOfMovesWouldKeep` shows a missed layout of three holds, and is expected to fail. We tried lifting all of a cluster's holds, and not only those that overlap. The test then passes,
but we did not keep that. It is still greedy, and each try spends as much of the bound of 4,096 as there are holds, so a large cluster would lose promises that it now keeps. All holds may also change their kinds, at waiting jobs' cost.
A search for one chain of moves would be the next thing to try.

That search is now made for the holds that are left, with a bound of its own. `TestKnownAWindowDropsAHoldThatTwoChainsOfMovesWouldKeep` has what it misses.
