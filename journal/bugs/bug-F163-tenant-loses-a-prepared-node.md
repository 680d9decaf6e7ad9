# F163: a reservation ran more than its size

**Found** by a model that tested the order and the appointments, on real processes. A window took a job's prepared node.

**Cause.** The job then had nothing in the reservation, so a younger one took the room, and the first took an unreserved node.

**Fix.** A tenant that is being prepared counts for all the nodes that it wants, whether a window, a drain or a failure took some.

**Test:** `TestATenantThatLosesAPreparedNodeKeepsItsRoom`.
