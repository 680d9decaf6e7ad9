# T19-8: `plan` ignored a reservation's lent nodes

**Found by.** A model tester, in the third pass.

**How it showed.** It said eight hours, and the job started at once.

**Cause.** Room was lent only if a queued job could borrow it. The tester had guessed that the planned job lacked its mark, which it did not.

**Fix.** A job that is only planned counts too.

**Test.** `TestAPreemptibleJobIsPlannedOnLentNodes`.
