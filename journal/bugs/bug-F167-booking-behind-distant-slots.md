# F167: a booking that had lost its hold failed for a later reservation

**Found** by a model that tested the order and the appointments, on real processes. The cluster was idle.

**Cause.** The listed slots gave way to it, but the unlisted ones did not.

**Fix.** They do too. Our first try did so only for a quote, and the booking never nudged for one.

**Test:** `TestABookingThatLostItsHoldComesBeforeALaterReservationsDistantSlots`.
