# Bug F65: `release --restored` failed while a booking ran

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** After `restore --group parent` it exited with 1, and advised cancelling the booking.

**Cause.** A booking that was rebuilt from its clusters had a plain restore's hold, which no booking can be released from.

**Fix.** `Overtaken` sets apart any job whose last start has passed, by the rule of F57.

**Test.** `TestReleasingAllThatARestoreHoldsLeavesOutABookingThatRuns`.
