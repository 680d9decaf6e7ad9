# T29-9: a plug-in that changed jobs' folders had the bridge flood Slurm

**Found by** a tester, which is a model, on real Slurm. One workflow left 80 jobs in 40 s, and never started.

**Cause.** c855893a took a job for the bridge's only if its folder was `/`. The clerk submits again whatever a scan lacks.

**Fix.** A job in another folder is the bridge's if the bridge was just given its number, or if it has the bridge's script. The folder decides only until that is known.

**Still open.** A plug-in that changes jobs' names still causes the flood. All that the bridge and the reaper know of a job is its name.

**Tests.** `TestBridgeWorksWithAPluginThatChangesFolders`. `TestBridgeFloodsNoQueueWhosePluginRenamesJobs` is expected to fail.

**Closed** in [agreeing with real Slurm](../agreeing-with-slurm.md#one-rule-for-refusals).
