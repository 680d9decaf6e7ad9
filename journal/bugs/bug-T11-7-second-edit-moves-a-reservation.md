# T11-7: a second edit moved a reservation off its GPU nodes

**Found** by a model that tested the fix of [F119](bug-F119-added-node-fails-tenants.md). CPU nodes were added, and the GPU nodes got more memory. The reservation's jobs then failed.

**Cause.** An edited node has a new class, which counted as newer than the reservation.

**Fix.** A reservation's own classes are those that are as good as one that it could have had when it was made. If those have too few nodes, less memory, storage or CPUs will do.

The parent sends that count of classes, so a cluster has it even after a restore from an older backup. Formats 1 to 6 saved none, but each slot's take has an entry for every class that there was. The cluster counts those, and corrects the parent.

**Test:** `TestAReservationKeepsItsGPUsThroughEditsOfTheSite` and `TestAReservationKeepsItsKindOfNodeThroughAnUpgradeOrARestoreWithAnEdit`.
