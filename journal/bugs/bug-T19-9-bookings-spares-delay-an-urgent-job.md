# T19-9: a booking's spares kept an urgent job off an idle cluster

**Found** by a model that tested the order, on real processes. The job waited three hours.

**Cause.** Its quotes overlooked only the spares of lower holds, and a booking or a reservation's job ranks above it.

**Fix.** They overlook those too.

**Cost.** Such a booking then has no spare if a node fails its prolog.

**Test:** `TestAnUrgentJobTakesTheSparesOfABooking`.
