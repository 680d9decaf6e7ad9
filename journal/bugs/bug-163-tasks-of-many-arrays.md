# Single tasks of large arrays could not be named together

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** `scancel 1001_1 30001_1 60001_1` was refused if the arrays had over 40,000 tasks in all.

**Cause.** A task is found by listing its array, and one call may list only so many.

**Fix.** The client asks again in halves. No single array is over the limit.

**Test.** `TestCancelFreesNodesLastAndPrintsInTheOrderGiven`, whose scheduler refuses long listings.
