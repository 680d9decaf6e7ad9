# A window that was added while a booking was being quoted crashed the leader

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-902-background-booking-takes-a-reserved-kind.md). No release has it.

**Cause.** That fix keeps a view of the plan for a booking that is quoted in the background. A view counts nodes by lot, and a window divides the lots anew. Only the views of pinned parts were dropped then, so the booking's nodes were chosen from a view with too few lots.

**Fix.** A division drops the views of bookings too. A quote that a division overtakes is made again.

**Test.** `TestABookingBehindALongQueueBearsANewWindow`, which adds the window at twenty moments of the negotiation.

**Cost.** If the window comes between the quote and the hold, the nodes are chosen without a view, as for any other part.
