# F168: a wide job reserved nothing past a reservation's listed slots

**Found** by a model that tested the order and the appointments, on real processes. Backfill passed it.

**Cause.** From the first unlisted slot on, the nodes counted as taken for ever. E87 has the same cause.

**Fix.** The parent sends 512 more begins, and the last slot's end. It sends times and no period, since changes of clock shift them.

**Still open** past those slots, which is 22 days for an hourly reservation. To leave the rest out of the plan would give a job that fits no gap a reserved start there, and that would keep out every longer job for good.

**Test:** `TestAWideJobIsReservedBetweenDistantSlots`. `TestKnownAWideJobReservesNothingPastHundredsOfSlots` is expected to fail.
