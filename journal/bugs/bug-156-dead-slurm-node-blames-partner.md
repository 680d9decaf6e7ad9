# A dead Slurm node failed the workflow through its partner

**Found by** a tester, which was a model, on real Slurm. The partner missed its peer after 8 s and exited with 1. The workflow was `failed` for good. On a cluster of Tutti's own, the same fault runs it again.

**Cause.** The partner's failure released the Slurm piece, and the bridge took the piece's end for an answer to that order. If the dead node was the first, the pilot's silence was given the order's outcome. If it was another, nobody knew.

**Fix.** For the first node, the bridge still cancels the job. A pilot that was alive then leaves a receipt. If the job ends with none, the piece was lost at its pilot's last word, and the parent
compares that with the partner's failure. Waiting for `node_timeout` before cancelling would have been simpler, but would leave a piece running that only the bridge cannot hear.
For another node, the pilot keeps its ending back until that node is heard from, Slurm ends the job, or `node_timeout` has passed.

**Cost.** With a silent node, the piece's other nodes are kept for up to `node_timeout`. If receipts are refused and a live pilot is cut off as its partner fails, the workflow runs again.

**Tests.** `TestPilotThatDiedBeforeItsPartnerFailedIsALostNode`, `TestSilentSecondNodeMakesAPieceUnknown`.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
