# T19-5: a booking that lacked a node barred more time for every job

**Found by.** A model tester, in the third pass.

**How it showed.** An admin was refused more time for a job on a kind of node that the booking could not use.

**Cause.** Any booking with no hold was a wall across the cluster.

**Fix.** It is laid on the plan with the nodes that it could have, as it is for starts.

**Test.** `TestABookingThatLacksANodeBarsNoMoreTimeOnOtherKinds`.
