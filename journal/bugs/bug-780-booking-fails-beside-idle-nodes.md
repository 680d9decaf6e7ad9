# A booking failed beside idle nodes

**Found by** a tester, which is a model, with the explorer: seed 7003062.

**How it showed.** Two bookings lost their holds. One was held again first, on nodes with GPUs, since the plain ones were busy. Those then emptied, but the other booking, which needed a GPU, failed at its start.

**Cause.** A hold chose its kinds of node once, and again only at a drain or a window. Bookings do not yield to each other.

**Fix.** While an accepted booking has no room at its start, each pass tries the holds that overlap it on other kinds of node, at their own times.

**Test.** `TestABookingThatLostItsHoldGetsNodesThatAnotherCanSpare`. The seed passes.

**Cost.** A hold that is moved may take nodes that were reserved for a waiting job.

**A wrong lead.** The window that dropped the holds seemed not to touch one of them. That one ended inside the 14 s that the manual asks for before a window.

**Since then.** That cost a job ten hours, though another kind of node was free. A moved hold now takes the kinds that leave the longest head of the queue as it would be without that hold:
see `TestAHoldThatMakesWayForABookingLeavesAWaitingJobItsNode`. That plans up to 512 entries for each hold, so it is done for 8 in a pass. Where every kind is reserved, some job must lose, since the booking outranks it.
By reading, a hold that a drain or a window moves still chooses without regard to the queue.

**Settled.** A scenario showed that too, as ten hours. Such holds now choose again in the next pass, by the same rule and within the same 8: see `TestAHoldThatUpkeepMovesLeavesAWaitingJobItsNode`.
One that evicts, is in a reservation or keeps a fallback stays where the drain put it, since other room is laid around its nodes.
