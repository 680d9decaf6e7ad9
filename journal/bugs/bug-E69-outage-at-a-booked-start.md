# E69: an outage at a booked start failed the booking

**Found** by a model, in the known issues. All its booked time was left.

**Cause.** Only a booking that had had go could take a later start.

**Fix.** So can one that was accepted and never launched, even with `no_requeue`. It queues at its own priority, and fails when its booked time ends.

**A trap.** The audit excused a later promise of any booking that was ever armed. The retry itself then supplied the excuse, and hid E65. It now needs a hold from before the start, or a fault then.

**Test:** `TestABookingThatAnOutageKeptFromItsStartRunsWithinItsBookedTime`.
