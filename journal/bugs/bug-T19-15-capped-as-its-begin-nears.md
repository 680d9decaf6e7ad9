# T19-15: a job lost its start as its begin time came near

**Found by.** A model tester, in the third pass. It came with our fixes of F178 and E46.

**How it showed.** It became capped by a run that would end long before, so it reserved nothing, and a lower job took its nodes.

**Cause.** Once near, it had to fit beside all of today's runs.

**Fix.** It need fit only beside those that last until its begin time.

**Test.** `TestARunThatEndsBeforeAJobsBeginTimeDoesNotCapIt`.
