# Behind 300 higher jobs, a booking that named a kind of node was refused

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-865-booking-behind-a-long-queue.md). The last release does the same.

**How it showed.** The queue was under an hour of work. A booking of a node with a GPU for a month later failed with "too few nodes free". `tutti plan` refused bookings that `submit` accepted.

**Cause.** A pass that leaves entries out is sure of no start past its cutoffs, and put the booking off, which is final. The earlier fix covered only a pass that never reached it, and no dry ask.

**Fix.** Wherever a pass would put a booking off without being sure, it is quoted from a plan of the whole queue. The tester proposed that rule.

**Test.** `TestABookingOfOneKindOfNodeIsPlannedAndAcceptedBehindAQueue`.

**Cost.** More bookings, and plans of bookings, take a plan in the background.
