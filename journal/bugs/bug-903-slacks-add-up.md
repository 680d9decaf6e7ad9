# The slacks of two workflows added up, and shut a higher job out

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-714-hold-shuts-out-a-slipping-start.md). No release has it.

**How it showed.** Two waiting workflows were each promised 4 s after their joint starts. The job behind them no longer fitted before a later workflow's hold, and waited ten hours.

**Cause.** A waiting part was reserved without the slack, so its promise moved it later, after lower holds had been placed behind it.

**Fix.** The slack is undone.

**Test.** `TestWorkflowsThatArePromisedLateKeepTheirPlacesInALine`.

**Cost.** None. 714 was then fixed with slack that is part of the plan.
