# A booking behind a long queue took the kind of node that a higher job had reserved

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-865-booking-behind-a-long-queue.md). No release has it.

**How it showed.** A booking for any 5 of 6 nodes took the only fast one, and left another free. A job of priority 9 that needed the fast one went 10 hours later.

**Cause.** A quote from the background kept no view of the plan, so the booking's nodes were chosen without regard to reserved starts.

**Fix.** It keeps the plan at the booking's rank, as any other quote does.

**Test.** `TestABookingBehindALongQueueLeavesAHigherJobItsKindOfNode`.

**Cost.** A copy of the plan for each such booking, until it starts.
