# T12-3: a job waits for a node that waits for that job

**Found by** a model tester.

**How it showed.** A `replace` job lost a node and was requeued. That node returned, but did not replace one that the second attempt lost. It was listed as `busy`, with no reason.

**Cause.** Since the fix of [F34](bug-F34-next-attempt-beside-an-epilog.md), a node that owes an epilog counts as down until the later attempt has ended.

**Still open.** To run the epilog would bring F34 back. The node could rejoin its own job with the epilog still owed, which has not been tried.

**Test.** `TestKnownAJobWaitsForANodeWhoseEpilogWaitsForThatJob` is expected to fail.
