# F168: a wide job reserved nothing past a reservation's listed slots

**Found** by a model that tested the order and the appointments, on real processes. Backfill passed it.

**Cause.** From the first unlisted slot on, the nodes counted as taken for ever. E87 has the same cause.

**Fix.** The cluster works the slots out from the period and the shifts. It lays 512 past the listed ones. Beyond those it lays 16 at each booking, each slot of a younger reservation, and each of the first 64 times at which runs, holds or windows begin or end.
That closes E87. There may be millions of slots, so the rest count as one.

**Still open** for a wide job whose start lies past those 512 only because of jobs that are themselves waiting. It is reserved once they have started. To leave the rest out of the plan would give a job that fits no gap a reserved start there, and that would keep out every longer job for good.
A pass could open gaps as it goes, but its pruning assumes that a line only loses room. That was not tried.

**Test:** `TestAWideJobIsReservedPastHundredsOfSlots` and `TestAFarBookingIsPromisedBetweenSlotsAndNotAcrossOne`. `TestKnownAWideJobBehindALongQueueReservesNothingPastHundredsOfSlots` is expected to fail.
