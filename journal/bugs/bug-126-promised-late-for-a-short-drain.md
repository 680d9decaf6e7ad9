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
A fixed start cannot move, and keeps nothing.

**The third part.** That time was worked out once, so a lower job could take the room of an early end. Surveys now list the openings of such a held part as if it had no hold, and the parent moves the time as it would a joint start.
Until that is heard, the end of a run has the hold claim its room for a second, once in 5 s at most. `TestAWorkflowThatIsPromisedDuringAnAbsenceKeepsTheRoomOfAnEarlyEnd` shows it.
It costs one optional field, and surveys while such a hold exists. A part on a Slurm cluster keeps the start that it was quoted, and after a change of parent its workflow's time no longer moves.
We did not reserve that room in the surveys themselves: two such workflows in opposite orders would push each other later without end.

**Since then.** A hope now moves after a change of parent too. A part on a Slurm cluster then counts as having room at any time.
