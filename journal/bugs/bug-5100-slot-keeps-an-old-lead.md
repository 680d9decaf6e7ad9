# 5100: a reservation's slots kept an old lead

**Found** by the plan's specification, once it had prologs and slots. A prolog was added after a reservation, and jobs were planned up to 2 s before its slots.

**Cause.** Slots were fitted again when nodes changed, and not when a lead did.

**Fix.** They are for both.

**Test:** `TestAtRestPrologsReservationsAndCapsAreAsSpecified`.
