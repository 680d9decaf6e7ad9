# T26-1: a cut between two connections of a tunnel failed a workflow for good

**Found by.** A model tester. It came with 2c09d699, the mend of T22-6.

**How it showed.** A piece took one short connection a second. Its `accept` timed out in a cut of the link, and the workflow was failed, not held.

**Cause.** A cut counted only while the tunnel had a connection. The listening end cannot see those that the cut keeps from it.

**Fix.** It counts for as long as the tunnel lasts, which is from its first connection. f5ccfa59 wanted two, and so still failed a listener that awaited its second. The price is that such a script's own failure after a cut is held.

**What stays open.** A listener that fails in a cut before its first connection, since it has no tunnel to watch (`TestKnownAPieceThatFailsAfterACutBeforeItsFirstConnectionFailsItsWorkflow`).

**Test.** `TestAPieceThatFailsAfterACutBetweenTwoConnectionsIsHeld`.
