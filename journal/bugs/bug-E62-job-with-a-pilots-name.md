# E62: a bridge cancelled any job with a pilot's name

**Found by** a review of the journal and the manual, by a model.

**Cause.** The name alone made a job the bridge's.

**Fix.** It must also have `/` as its folder, as every job of a bridge's has had in every release. A signed comment was not built: receipts and pulses need theirs, and jobs from before an upgrade have none.

A job that copied both was still cancelled. So the bridge and the reaper now read its script, once. If that is neither a pilot's nor empty, the job is not theirs. That costs one more command for each pilot.

**Tests.** `TestBridgeLeavesAJobThatOnlyHasAPilotsName`, on real Slurm.
