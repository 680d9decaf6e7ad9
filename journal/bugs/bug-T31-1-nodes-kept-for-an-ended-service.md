# T31-1: a completed piece keeps its nodes for a service that has ended (open)

**Found by** a tester, which is a model, as a lead that its script did not repeat. It came with T29-1's fix.

**How it showed.** A completed model's nodes were still busy 70 s after its far service's machine had died. The workflow ran on for 39 s after `tutti dead`.

**Cause,** by reading. The service's end does not reach the model's machine. An open tunnel is given up only once the far machine has answered six roll calls, or at the model's lease or limit.

**Why it is open.** No fix was built. The parent cannot answer for an open tunnel as it does for a new one (T33-2), since an ended piece may still be delivering its own bytes through it.

**Test.** `TestKnownACompletedPieceKeepsItsNodesForAServiceThatHasEnded`, an expected failure. It pauses the service's porter in place of a dead machine.
