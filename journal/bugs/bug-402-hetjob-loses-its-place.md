# A workflow that exited with 0 for a lost node lost its place

**Found by** a tester (a model), on real processes.

**How it showed.** A machine died under a hetjob of priority 10, and its script exited with 0 a second later. A job of priority 0 took its nodes. The hetjob was then requeued, an hour behind that job.

**Cause.** A cluster queued a part again by itself for a loss or a failure, but not for an exit with 0, which only the parent can tell from a loss.

**Fix.** A hetjob's parts are queued again when its script completes, on each cluster, until the parent's verdict withdraws them.

**Tests.** `TestAHetjobKeepsItsPlaceUntilTheParentsVerdict` and `TestTheOtherPiecesOfAHetjobEndWithItsScript`.

**Cost.** A completed hetjob's nodes are kept until its last piece has ended. If one is silent, that may take the node timeout.

**What stays.** The pieces of other workflows may end hours apart. One that completes frees its nodes, whether a partner's machine dies a second before or an hour after. So does one that times out.
It [keeps them](bug-661-workflow-lost-near-its-limit.md) if the silent machine is on its own cluster. `TestKnownACompletedPieceKeepsNoPlaceForItsWorkflow` is expected to fail.

**What failed.** We had the parent tell every cluster while any of the workflow's machines was silent, and each kept the nodes meanwhile. That kept the place. But when the silence was only a cut of 30 s,
the audit found promise 4 broken: a job had waited on a healthy cluster beside idle nodes, for a workflow that was never requeued. A cut cannot be told from a death until the node timeout, so one of the
two halves of that promise must give. We took the change out and left the audit as it is. For a piece that has failed, [the choice is the other one](bug-810-failed-piece-idles-nodes.md).

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
