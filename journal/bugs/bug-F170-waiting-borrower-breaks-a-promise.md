# F170: a job that waited for lent nodes broke a promise on others

**Found** by a model that tested the order and the appointments, on real processes. It had no use for them.

**Cause.** A trial planned it without the lent room, unlike a pass.

**Fix.** Both of a trial's lines lend it that room.

**Test:** `TestAJobThatWaitsForLentNodesBreaksNoPromiseOnOthers`.
