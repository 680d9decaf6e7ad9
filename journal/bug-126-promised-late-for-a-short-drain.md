# A short drain got a workflow a promise days away

**Found by** a tester (a model), on real processes.

**How it showed.** One node of a promised workflow was drained for 2 s. It was at once promised a start three days off, and a lower job took its nodes on the other cluster.

**Cause.** A quote does not count on absent nodes, and the front of the queue always has its turn. The promise ended the joint start, which did count on them.

**Fix.** If a workflow was submitted before the nodes left, its turn does not come while they would let it start over a horizon sooner. It waits, with its joint start, until they are back or gone.

**Test.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "a drain under its promise".

**Cost.** Such a workflow hears its T up to 12 minutes later.

**What failed.** The first fix did this for every workflow. One that was submitted after a drain was then no longer promised at once, against the manual, and
`TestAMonitorSeesMetricsAndNothingElse` failed in CI. We had run only some of the tests on real processes.

**What stays.** A workflow that comes during an absence is promised the late start, and keeps nothing on its other clusters for the early one. To have both, a promised workflow would need a
joint start beside its T. `TestKnownAWorkflowThatComesDuringAnAbsenceKeepsNoEarlierStart` is expected to fail.
