# A job passes the younger workflow of a circle

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two workflows ranked in opposite orders on two clusters. A job that ranked between them on one took the nodes of the first, which waited a day. The last release does the same.

**Cause.** The younger is reserved at the older's rank, and so behind all that is between them.

**Open.** No fix was tried. The older could be reserved at the younger's rank instead. It would then pass that job, but only within a circle, as the manual allows.

**Test.** `TestKnownAJobPassesTheYoungerWorkflowOfACircle` is expected to fail.
