# A workflow's end was when the parent heard of it

**Found by** a tester, which is a model. The parent was paused for 15 s, and `tutti history` showed a workflow of 3 s as one of 18 s. The last release does the same.

**Cause.** Finishing a workflow took the time from the clock, though its start is taken from its pieces.

**Fix.** Unless it was cancelled, it ends with its last piece, plus at most the half second by which two groups' clocks may differ. So does one whose end is heard after it was requeued. Its last event keeps the time of the news.

**Test.** `TestAWorkflowEndsWithItsLastPieceHoweverLateThatIsHeard`.
