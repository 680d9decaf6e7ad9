# F165: a younger job took a reservation's next slot

**Found** by a model that tested the order and the appointments, on real processes. The older one failed.

**Cause.** A tenant belonged to the first slot that had its limit left, even with no room there.

**Fix.** It [keeps its first room](bug-F164-younger-tenant-passes.md) in whichever slot has any.

**Test:** `TestATenantWithNoRoomInThisSlotIsFirstInTheNext`.
