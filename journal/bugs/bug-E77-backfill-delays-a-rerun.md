# E77: a job whose machine was declared dead waited for backfill

**Found** by the outside check, as [bug 30](bug-030-late-rerun-after-dead.md), and first filed as policy.

**Cause.** The job was reserved from its fence, so its nodes were lent until then. An admin's word, or the machine's return, lifts the fence sooner.

**Fix.** Until the fence, the nodes that it would need are [undecided room](../undecided-room.md) at its rank. That goes for each part of a workflow, and for a job that has yet to be given up.
Holds are also moved to make room when the fence is lifted, and not only by the leader that saw the loss.

**Cost.** As many nodes as the job needs may idle for up to 12 minutes, unless a higher job wants them.

A host does this for a guest only if the fence is as near as a start may slip, so that no home can idle its nodes for long.

**Test:** `TestAJobWhoseMachineIsDeclaredDeadWaitsForNoBackfill`, `TestAPartnerLendsNoNodesOfAFencedWorkflow`.

**What failed.** At first they were lent to nothing. `TestAWorkflowLosesAMachine` then hung, since a job of 3 s could not have the partner's cluster, which is promised to be free again after the node timeout. So jobs of up to a minute still have them, and a job whose machine is declared dead may wait 75 s.
