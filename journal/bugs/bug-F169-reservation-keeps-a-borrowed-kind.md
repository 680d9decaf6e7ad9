# F169: a short drain left a GPU reservation short

**Found** by a model that tested the order and the appointments, on real processes. Every node was idle.

**Cause.** An older reservation had taken a GPU node in place of the drained one, and kept to the kinds that it had.

**Fix.** If any slot is short, those whose kinds are overbooked take others that are free, unless their tenants use what they would give up.

**Test:** `TestAReservationGivesBackTheKindOfNodeThatAnotherNeeds`.
