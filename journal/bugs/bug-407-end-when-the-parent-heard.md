# A workflow's end was when the parent heard of it

**Found by** a tester, which is a model. The parent was paused for 15 s, and `tutti history` showed a workflow of 3 s as one of 18 s. The last release does the same.

**Cause.** Finishing a workflow took the time from the clock, though its start is taken from its pieces.

**Fix.** Unless it was cancelled, a workflow ends with its last piece, and an array with its last task. News that took under half a second, by which two groups' clocks may differ, is dated as before.

**What failed.** The first fix did only that, and missed the array of a workflow that finished from the queue. A second tester, also a model, showed that such a workflow [fell between two adjoining histories](bug-650-between-two-histories.md), so it
was undone. Periods now go by when an end was heard. A `History` request that does not ask for that still dates a workflow by the news, since its client may count on it.

**Tests.** `TestAWorkflowEndsWithItsLastPieceHoweverLateThatIsHeard`, and its like for an ensemble.
