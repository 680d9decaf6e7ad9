# A booking of the highest priority took a promised workflow's nodes

**Found by** a tester, which is a model, on real processes. The last release refuses that booking.

**Cause.** A booking that has been accepted and has lost its holds is planned with priority 2147483647, and the planner had come to know it by that number. An admin can give the same one.

**Fix.** An admin's priority is planned as at most one less, for jobs and workflows alike. What is saved and shown is unchanged.

**Cost.** The two highest priorities rank alike.

**Test.** `TestABookingOfTheHighestPriorityTakesNoPromisedNodes`.

**Settled.** A planned priority is 64 bits wide, so the two highest rank apart.
