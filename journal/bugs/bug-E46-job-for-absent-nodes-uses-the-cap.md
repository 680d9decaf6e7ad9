# E46: a job that waited for nodes which were out used its cap

**Found** by a model, in the known issues. Its owner's other jobs waited without end.

**Cause.** It kept its place in the line.

**Fix.** It leaves the line, [like one that begins later](bug-F178-later-job-uses-the-cap.md). While the nodes are only absent, it holds back the jobs that would outlast the absence.

**Cost.** If the nodes return at once, it may wait up to 12 minutes for such a job.

**Still open.** A workflow keeps its place on its other clusters. They know only that it has no joint start, which is also true of one that is capped elsewhere.

**Test:** `TestAJobThatWaitsForADrainedNodeLeavesItsCapToOthers`. `TestKnownAWorkflowThatWaitsForADrainedNodeKeepsItsCapOnItsOtherClusters` is expected to fail.
