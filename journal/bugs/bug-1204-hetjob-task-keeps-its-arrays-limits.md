# A hetjob's task kept its array's limits for its other pieces

**Found by** a tester, which is a model, by reading. We did not show it on real processes.

**Cause.** A task's order is made from its array's spec, and only its own piece's limit was then replaced. A hetjob's order also lists every piece's, by which a cluster tells whether a piece that timed out was the shorter one.
After `tutti limit` on one task, that list was stale.

**Fix.** The list is the task's own too.

**Test.** `TestAHetjobsTaskHasItsOwnLimitsAndNotItsArrays`.
