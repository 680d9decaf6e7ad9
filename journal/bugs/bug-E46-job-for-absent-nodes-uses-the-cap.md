# E46: a job that waited for nodes which were out used its cap

**Found** by a model, in the known issues. Its owner's other jobs waited without end.

**Cause.** It kept its place in the line.

**Fix.** It leaves the line, [like one that begins later](bug-F178-later-job-uses-the-cap.md). While the nodes are only absent, it holds back the jobs that would outlast the absence.

**Cost.** If the nodes return at once, it may wait up to 12 minutes for such a job.

**A workflow's other clusters** knew only that it had no joint start. Giving way for that alone makes two workflows give way to each other for ever. So each cluster now says until when its owner's runs, or its missing nodes, bar the part, and the parent passes on the latest. No waiting job counts in that time. Elsewhere the workflow is late until then.

**Cost.** If those runs end early, it waits for what was let in meanwhile, as it would for backfill. The link between sites has two more fields.

**Test:** `TestAJobThatWaitsForADrainedNodeLeavesItsCapToOthers`, `TestAWorkflowThatWaitsForADrainedNodeLeavesItsCapOnItsOtherClusters`.
