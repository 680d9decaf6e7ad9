# A workflow that exited with 0 for a lost node lost its place

**Found by** a tester (a model), on real processes.

**How it showed.** A machine died under a hetjob of priority 10, and its script exited with 0 a second later. A job of priority 0 took its nodes. The hetjob was then requeued, an hour behind that job.

**Cause.** A cluster queued a part again by itself for a loss or a failure, but not for an exit with 0, which only the parent can tell from a loss.

**Fix.** A hetjob's parts are queued again when its script completes, on each cluster, until the parent's verdict withdraws them.

**Tests.** `TestAHetjobKeepsItsPlaceUntilTheParentsVerdict` and `TestTheOtherPiecesOfAHetjobEndWithItsScript`.

**Cost.** A completed hetjob's nodes are kept until its last piece has ended. If one is silent, that may take the node timeout.

**What stays.** The pieces of other workflows may end hours apart. One that completes frees its nodes, whether a partner's machine dies a second before or an hour after. Its cluster cannot know of the first case yet,
and would have to keep every completed piece's nodes until the partners had been heard from. We did not try that. `TestKnownACompletedPieceKeepsNoPlaceForItsWorkflow` is expected to fail.
