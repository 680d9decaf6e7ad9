# A short drain got a workflow a promise days away

**Found by** a tester (a model), on real processes.

**How it showed.** One node of a promised workflow was drained for 2 s. It was at once promised a start three days off, and a lower job took its nodes on the other cluster.

**Cause.** A quote does not count on absent nodes, and the front of the queue always has its turn. The promise ended the joint start, which did count on them.

**Fix.** A part's turn does not come while the absent nodes would let it start over a horizon sooner. It waits, with its joint start, until they are back or gone.

**Test.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "a drain under its promise".

**Cost.** Such a workflow hears its T up to 12 minutes later.
