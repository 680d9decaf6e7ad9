# A shift for a booking moved a hold that was in nobody's way

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-780-booking-fails-beside-idle-nodes.md). No release has it.

**How it showed.** A lower workflow's hold was moved to a node that a higher job had reserved, and its own was left idle.

**Cause.** Every hold that overlapped the booking chose its nodes afresh.

**Fix.** Each first keeps its own kinds of node if it can. All choose afresh only if that leaves one without room.

**Test.** `TestABookingThatLostItsHoldGetsNodesThatAnotherCanSpare`.

**Cost.** None.
