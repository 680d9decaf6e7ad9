# A prolog that is added after a booking can cost it its start

**Bug 5008. Found by** `tutti explore --seed 4507997675000276`.

**Cause,** as read from that run. The booking was given no lead, and other work had its nodes until just before its start. It now [tries again](bug-E69-outage-at-a-booked-start.md) within its booked time.

**Fix.** For its first prolog, a booking takes the room of any promise that is not a booking or urgent. A lead that merely grows takes nothing, since it has time for two prologs, and would break promises for no gain.

**Cannot be fixed** if a running job has the nodes until less than a prolog before the start. Either that job is killed, or the prolog is skipped, or the start is late.

**Test:** `TestABookingTakesAPromisesNodesForAPrologThatIsAddedLater`. `TestKnownAPrologThatIsAddedLaterCanCostABookingItsStart` is expected to fail.
