# Bug F119: adding a node failed a reservation's jobs

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** One node of a lesser kind was added. Every tenant that had no promise failed, and its dependents were cancelled.

**Cause.** `lodge` repeated the check of submission, that every class which the reservation might have suits the job.

**Fix.** That is checked only at submission. A cluster notes how many classes it had when it first heard of a reservation, and takes later ones for it last.

**Wrong guess.** Dropping the check alone left the jobs waiting for good: the reservation moved to the new nodes, which were less scarce.

**Test.** `TestAReservationsJobsStillRunOnceLesserNodesAreAdded`.
