# `plan --book` refused a booking that was then promised

**Found by** a tester (a model), on real processes.

**How it showed.** Half a cluster was booked. A plan for the other half said that there were too few nodes, and the same booking was then accepted.

**Cause.** The first booking kept a spare node. Spares are given up for a booking that is in the child's list of them, and a plan's part is in no list.

**Fix.** One function names the spares in a booking's way. A submission gives them up, and a plan is quoted without them. A plan now also overlooks lower holds, as a submission does.

**Test.** `TestAPlanAgreesWithTheBookingThatFollows`.

**Cost.** None.
