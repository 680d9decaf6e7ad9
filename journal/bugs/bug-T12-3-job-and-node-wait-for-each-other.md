# T12-3: a job waits for a node that waits for that job

**Found by** a model tester.

**How it showed.** A `replace` job lost a node and was requeued. That node returned, but did not replace one that the second attempt lost. It was listed as `busy`, with no reason.

**Cause.** Since the fix of [F34](bug-F34-next-attempt-beside-an-epilog.md), a node that owes an epilog counts as down until the later attempt has ended.

**Fix.** To run the epilog would bring F34 back. So such a node fills a vacancy of its job first, if it is of the same kind as the others. It has a new prolog and stage-in, and one epilog at the end.

**What stays.** Until then it is listed as `busy`, like any node that has yet to end an epilog.

**Test.** `TestANodeWhoseEpilogWaitsForAJobReplacesANodeOfIt`, `TestAMachineThatReturnsToItsJobHasAPrologAndNoEpilog`.
