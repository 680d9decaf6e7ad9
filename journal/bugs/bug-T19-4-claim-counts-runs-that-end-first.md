# T19-4: a later job's claim was added to runs that would end first

**Found by.** A model tester, in the third pass.

**How it showed.** A job waited an hour beside idle nodes, though the account would never have passed its cap.

**Cause.** The claim was set against today's room.

**Fix.** It is set against the room that the runs leave at its time.

**Test.** `TestALaterJobsClaimOnItsCapCountsOnlyTheRunsThatLastUntilThen`.
