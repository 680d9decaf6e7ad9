# A job for next month cost a promised workflow the room that came free

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-700-holds-not-counted.md). No release has it.

**How it showed.** An account-mate queued one node-second for next month. A job ended early, and a user with more usage took the room from the promised workflow. A job of its owner's at a higher priority did the same.

**Cause.** A hold that ranked behind any other entry of its account was ranked with its own cost, since that entry had been.

**Fix.** We narrowed that change, and undid it when [another find](bug-866-promise-delays-a-higher-job.md) showed that that was not enough.

**Test.** `TestAJobForNextMonthCostsAHoldNoRoom`.

**Cost.** The bug that it fixed is open again.
