# A workflow's end is when the parent heard of it

**Found by** a tester, which is a model. The parent was paused for 15 s, and `tutti history` showed a workflow of 3 s as one of 18 s. The last release does the same. It is still open.

**Cause.** Finishing a workflow takes the time from the clock, though its start is taken from its pieces.

**What failed.** We dated its end by its last piece. A second tester, also a model, then showed that such a workflow [fell between two adjoining histories](bug-650-between-two-histories.md), and so out of a bill. It also showed
that its array's end was still late. A missing charge is worse than a late date, so we undid the fix. It needs a history that selects by when an end was heard.

**Test.** `TestAWorkflowEndsWithItsLastPieceHoweverLateThatIsHeard`, which is expected to fail.
