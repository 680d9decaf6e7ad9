# F164: a younger job of a reservation took an older one's nodes

**Found** by a model that tested the order and the appointments, on real processes. The older one failed.

**Cause.** A tenant kept room only while the parent decided on it.

**Fix.** Each of a slot's first 256 waiting tenants keeps its first room from younger ones. One that spans clusters keeps it from the latest of its quotes, which the parent sends as an aim.
A cluster on which it has had its turn keeps nothing once that start is 30 s overdue, or if there is none, so that an outage elsewhere does not idle the slot.

**Test:** `TestAYoungerTenantOnlyFillsTheGapsOfOlderOnes`.
