# A failed piece's nodes idle while a partner's machine is silent

**Found by** a developer, which is a model, in the simulator, as a control for [another change](bug-402-hetjob-loses-its-place.md).

**How it showed.** A machine of b was cut off for 30 s. The workflow's piece on a exited with 1 meanwhile, and the failure stood. A lower job waited on a until the machine was back, and the audit called that a breach of promise 4.

**Cause.** The failure might have been for a lost machine. The workflow is then requeued, and the same promise says that none of its nodes may have gone to a lower job.

**Why it stays.** Nobody can tell the two cases apart until the machine is heard or given up. Starting the job breaks the promise if the machine is dead, and can cost the workflow hours. Waiting breaks it if the machine is not, and costs the job two minutes at most.

**Test.** `TestKnownAFailedPieceIdlesItsNodesWhileAPartnerIsSilent` is expected to fail.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
