# A short drain got a workflow a promise days away

**Found by** a tester (a model), on real processes.

**How it showed.** One node of a promised workflow was drained for 2 s. It was at once promised a start three days off, and a lower job took its nodes on the other cluster.

**Cause.** A quote does not count on absent nodes, and the front of the queue always has its turn. The promise ended the joint start, which did count on them.

**Fix.** If a workflow was submitted before the nodes left, its turn does not come while they would let it start over a horizon sooner. It waits, with its joint start, until they are back or gone.

**Test.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "a drain under its promise".

**Cost.** Such a workflow hears its T up to 12 minutes later.

**What failed.** The first fix did this for every workflow. One that was submitted after a drain was then no longer promised at once, against the manual, and
`TestAMonitorSeesMetricsAndNothingElse` failed in CI. We had run only some of the tests on real processes.

**The second half.** A workflow that came during an absence was promised the late start, and kept nothing for the early one. Its quote now also gives the start that the absent nodes would allow,
and the commit passes that to all its clusters. Each keeps room from then at the part's rank, until the nodes are gone, and T moves as usual if they return.
`TestAWorkflowThatIsPromisedDuringAnAbsenceKeepsTheEarlierStart` shows it. It costs three optional fields, and those nodes may idle for 12 minutes, as they do for a waiting workflow.
That time does not follow jobs that end early, so a lower job that ends before it may still start. A fixed start cannot move, and keeps nothing. `TestKnownAWorkflowThatIsPromisedDuringAnAbsenceMissesAnEarlyEnd` is expected to fail.
