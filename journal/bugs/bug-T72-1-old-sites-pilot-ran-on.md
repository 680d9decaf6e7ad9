# T72-1: after a restore into an empty folder, a workflow ran on Slurm beside its old attempt

**Found by** a tester, which is a model.

**How it showed.** The second attempt began 24 s after the restore, while the old pilots ran on in the same folder.

**Cause.** The names of a bridge's jobs come from its site's authority, which is new there. So the restored bridge saw no old pilot, and lifted its fence.

**Fix.** The fence also stands while Slurm runs a job from before the restore that is named like any bridge's pilot. The bridge does not cancel it, since the old site may still be working. `tutti clusters` names the job.

**What failed on the way.** A fixed wait of 12 minutes is too short. Slurm's word keeps an old pilot thawed until its lease ends.

**Tests.** `TestARestoredBridgeWaitsForAnOldPilotWithAnotherName` and `TestAScanShowsAnotherBridgesRunningPilot`.

**Cost.** A restore also waits for the pieces that an unrelated site was running on that cluster.
