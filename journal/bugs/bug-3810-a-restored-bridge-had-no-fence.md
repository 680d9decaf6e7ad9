# A restored bridge had no fence

**Found by** reading. A restored bridge cancels every pilot. One on a node that is cut off hears nothing of that, and its script runs for up to 11 minutes more.
A released workflow started beside it, after a restore of the site or of the bridge alone. So could one that was waiting behind an ordinary fence, which the parent drops when a cluster forgets the attempt.

| Option | Verdict |
| --- | --- |
| Always wait 11 minutes | Safe, but a healthy cluster waits for nothing |
| Watch only the nodes of the pilots that Slurm lists | Slurm forgets a job after 5 minutes |
| Go by the nodes in a scan | It leaves out the other partitions that a forgotten piece may have named |
| Wait until no old pilot is left and no node of any partition is out, or else for 11 minutes | Chosen. It costs a healthy cluster 8 s, and one with any drained node the whole wait |

The 11 minutes count from when no old pilot is running in Slurm, since Slurm's word also puts a pilot's fence off.

## Who else must know

At first the parent kept a cluster's fence only in memory, and a bridge gave guests no turn meanwhile. The simulator then showed three ways round it, each by an alternative elsewhere:
under a new leader that had yet to hear the cluster, from a guest's home, and after a host's parent was restored alone.

| Option | Verdict |
| --- | --- |
| A fenced cluster sends no inventory | No new state. But one dead machine would stop all its workflows, and all answers about them, for 12 minutes |
| Give each forgotten piece an ordinary fence | A parent that is restored too does not know that there was a piece |
| The inventory tells of the fence, and the parent saves that | Chosen. It crosses to a home like the rest, and the bridge's own rule went |

A host also counts as fenced while its restored parent may still find guests. It tells of the end by opening the link again.
A restored cluster now kills forgotten pieces after a whole restore too, since a guest may return under a new id, and keeps its fence until they have gone.

**What stays,** by reading. If such a workflow is cancelled or settled, its dependents do not wait for the fence.

**Tests.** `scenarios/restoredfence_test.go`, `TestARestoredBridgeIsFencedUntilNoOldPilotCanBeRunning`, and on real Slurm, with `release --rerun`, `TestBridgeAndItsParentAreEachRestoredAlone`.
