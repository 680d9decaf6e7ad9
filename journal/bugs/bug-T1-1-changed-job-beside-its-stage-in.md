# T1-1: A changed job ran beside its old stage-in

**Found by** a model that tested the real programs.

**How it showed.** After a hold and a release, the first stage-in's clean-up deleted the job's result.

**Cause.** The job was queued again with no wait for the command's grace.

**Fix.** The job lingers, as in F9.

**Test.** `TestAJobThatIsHeldAndReleasedWaitsForItsLastStageIn`.
