# F171: a job was refused more time in its own reservation

**Found** by a model that tested the order and the appointments, on real processes. No promise needed its node.

**Cause.** The reservation's idle room counted against it.

**Fix.** That room is lifted for the check. The existing `AsTenant` would also have lifted that of younger reservations, so we did not use it.

**Test:** `TestATenantIsGivenMoreTimeOnlyInItsOwnReservation`.
