# A job for next month cost a promised workflow the room that came free

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-700-holds-not-counted.md). No release has it.

**How it showed.** An account-mate queued one node-second for next month. A job ended early, and a user with more usage took the room from the promised workflow. A job of its owner's at a higher priority did the same.

**Cause.** A hold that ranked behind any other entry of its account was ranked with its own cost, since that entry had been.

**Fix.** Only a waiting entry of the same priority does that now, and not one whose begin time is far off.

**Test.** `TestAJobForNextMonthCostsAHoldNoRoom`.

**Cost.** None.

**What stays.** A mate's job that is ready to run ranks before the hold within the account, and behind other accounts because of it. The hold then follows it, at the usage that `tutti share` shows.
