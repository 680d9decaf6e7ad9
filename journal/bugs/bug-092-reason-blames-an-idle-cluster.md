# A waiting workflow's reason blamed an idle cluster

**Found by** a tester (a model), on real processes.

**How it showed.** A workflow on an idle cluster and a busy one was said to wait for the idle one's nodes, if that was its first piece.

**Cause.** The reason came from the part with the latest estimate. Each part is reserved at the joint start, so all estimates are equal, and the first won.

**Fix.** It comes from the part whose opening, the one that the estimate lies in, begins last. A part with no survey is still judged by its estimate.

**Test.** `TestAWaitingWorkflowBlamesTheClusterThatIsBusy`, with the pieces in both orders, for one job and for a listing.

**Cost.** None.
