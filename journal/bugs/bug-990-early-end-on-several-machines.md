# A narrow job took the first nodes of an early end

**Found by** a developer, which is a model, in the simulator, when the control of another test failed. It was then shown on real processes, with a cancelled workflow of which one task took all of its grace.

**How it showed.** A job on four machines ended two hours before its limit. A workflow of priority 5 was promised those nodes, and its other cluster was idle. A job of priority 0 took two of them, and the workflow waited an hour.
The last release does the same. An ordinary job in the workflow's place waited too.

**Cause.** Each agent freed its own nodes, and the plan counted the others as busy until the job's limit. So the narrow job looked like backfill.
Only an ordinary job that might be requeued kept its nodes together.

**Fix.** Any run keeps those that have ended until the rest have, for up to 6 s from its stop. A silent machine ends that, and so does the time up to which the plan has counted on the run.

**Tests.** `TestANarrowJobDoesNotTakeTheFirstNodesOfAnEarlyEnd`, and `TestASilentMachineDoesNotKeepTheOtherNodesOfAnEarlyEnd` for the bound.

**Cost.** A node may idle for up to 6 s, at no charge, while a task on another takes its grace.

**Not done.** The plan could expect the rest of the nodes soon instead. But a start would then be promised on nodes that are not known to be empty.

**What stays.** Each piece is a run of its own, and so is each job. Several that end together still free their nodes in turn. A hetjob's other pieces are stopped only after the first has ended, so it cannot wait for them.
`TestKnownANarrowJobTakesTheNodesOfTheFirstPieceThatEnds` is expected to fail.
