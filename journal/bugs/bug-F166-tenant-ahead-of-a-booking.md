# F166: a reservation's job kept its promise ahead of a booking

**Found** by a model that tested the order and the appointments, on real processes. One drain was enough.

**Cause.** The two holds were equally firm.

**Fix.** A tenant's yields to an accepted booking, and to nothing else.

**Test:** `TestABookingKeepsItsNodesAheadOfATenant`.
