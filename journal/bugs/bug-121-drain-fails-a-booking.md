# A drain failed a booking, and spared a plain workflow

**Found by** a tester (a model), on real processes.

**How it showed.** A booking and a later, plain workflow each held two of four nodes. One node was drained. The booking failed, and the workflow ran.

**Cause.** After a drain, holds were laid down again in order of start alone. A booking that had lost its hold never displaced one, because a booking may yet be refused.
After a failure both holds stayed, and the first to be armed took the nodes.

**Fix.** Bookings are laid first, and then higher priorities. An accepted booking displaces as any higher entry does. A hold is not armed if that alone would leave a booking, or a
higher priority's hold, short at its start.

**Test.** `TestABookingThatIsShortHasTheNodesOfALowerHold`, with a drain and with a failure.

**Cost.** The lower workflow loses its start even if the failed node returns before the other's.
