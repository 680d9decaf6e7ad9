# An end that Slurm had forgotten

**Found by** the developers, who had written it into the manual as a limit. It has two halves.

**`scancel` was missed** if the bridge stayed away until Slurm had forgotten the job. The pilot's receipt says only that it had a SIGTERM, so the workflow ran again.
The reaper runs on the controller whenever the bridge is away, and it sees the job's final state. It now writes that on the receipt, as the admin's comment.

I considered having the pilot ask Slurm while it is being stopped. The job then shows `COMPLETING`, and a cancel could only be inferred from the lack
of any other reason. A failed node for which Slurm gives no reason would then cancel a workflow, which is worse. The line that `slurmstepd` prints has the cause, but it is prose.

A service manager ends the reaper with the controller. So once the bridge is away, the reaper's first act is to set a trigger on each running pilot, which Slurm saves, and which starts another
reaper at that job's end. That costs one more reaper for each piece that runs through an outage of over 20 s.

What is left needs the bridge away for `MinJobAge`, and the reaper lost before it has set those, 20 s after the bridge went. Nothing that
is still running has then seen the verdict, unless the site keeps accounts. `TestKnownAScancelThatNoReaperSawIsALostNode` is expected to fail.

**Nobody may know how a piece ended,** if its receipt is refused or cancelled too. That stays. Every record of the end is then gone, so the true answer is "unknown". The
workflow is held and says that it may have completed, and only its owner's release runs it again.

**Tests.** `TestReceiptKeepsAVerdictThatSlurmHasForgotten`, and on real Slurm `TestBridgeLearnsOfAScancelThatSlurmHasForgotten`, `TestBridgeLearnsOfAScancelAfterItsReaperHasDied` and `TestBridgeHoldsAWorkflowWhoseEndNobodyKnows`.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
