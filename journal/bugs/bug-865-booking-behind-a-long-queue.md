# A booking behind a long queue failed for want of nodes that were free

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** 10,000 jobs of a higher priority waited, which was two days of work. Bookings for a month later failed with "too few nodes free".

**Cause.** The pass ran out of work before it reached the booking, and put it off. Any other part is asked about again, but for a booking that answer is final.

**Fix.** A booking that no pass reaches is quoted from a plan of the whole queue, which is made in the background.

**Test.** `TestABookingIsAcceptedBehindALongQueue`.

**Cost.** A plan of all that ranks ahead of it. If that takes over 5 s, the booking fails because its clusters did not agree in time.
