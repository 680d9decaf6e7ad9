# A restored bridge had no fence

**Found by** reading. A restored bridge cancels every pilot. One on a node that is cut off hears nothing of that, and its script runs for up to 11 minutes more.
A released workflow started beside it, after a restore of the site or of the bridge alone. So could one that was waiting behind an ordinary fence, which the parent drops when a cluster forgets the attempt.

| Option | Verdict |
| --- | --- |
| Always wait 11 minutes | Safe, but a healthy cluster waits for nothing |
| Watch only the nodes of the pilots that Slurm lists | Slurm forgets a job after 5 minutes |
| Go by the nodes in a scan | It leaves out the other partitions that a forgotten piece may have named |
| Wait until no old pilot is left and no node of any partition is out, or else for 11 minutes | Chosen. It costs a healthy cluster 8 s, and one with any drained node the whole wait |

The 11 minutes count from when no old pilot is running in Slurm, since Slurm's word also puts a pilot's fence off. A guest's home does not hear of the fence, so the bridge gives no turn meanwhile to a workflow that spans sites.

**What stays,** by reading. The parent does not save a cluster's fence, so a new leader may choose another alternative before it hears that cluster. A guest may too, and one on a Tutti cluster is not held back.

**Tests.** `TestARestoredBridgeIsFencedUntilNoOldPilotCanBeRunning`, and on real Slurm `TestBridgeAndItsParentAreEachRestoredAlone`.
