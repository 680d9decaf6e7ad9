# A prolog that is added after a booking can cost it its start

**Open. Found by** `tutti explore --seed 4507997675000276`.

**Cause,** as read from that run. The booking was given no lead, and other work had its nodes until just before its start. It now [tries again](bug-E69-outage-at-a-booked-start.md) within its booked time. No fix has been tried.

**Test:** `TestKnownAPrologThatIsAddedLaterCanCostABookingItsStart` is expected to fail.
