# The reaper's own `scancel` cancelled a workflow

**Found by** a tester, which is a model, on real Slurm. Slurm requeued a pilot while the bridge was down, by an admin's order or for `RequeueExit`. The last release has it too.

**Cause.** The reaper cancels every pending job of the bridge's. The bridge took that for the owner's `scancel`, and the reaper wrote it on the receipt as one.

**Fix.** A requeued job has a new submit time, so [it is no longer the pilot](bug-748-twin-pilot-cancels-a-workflow.md). The reaper copies no verdict from a job that has restarted. The receipt decides.

**Tests.** `TestOnlyTheJobThatHadGoGivesAVerdict` and `TestReaperTakesItsOwnCancelOfARequeuedPilotForNoVerdict`.

**Cost.** If a requeued pilot left no word at all, the workflow is held as one that may have completed. It used to run again after the node timeout.
