# Bug T14-1: an adopted job's replacement staged in the wrong shard

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** Its `prepare` was told another node's `SLURM_NODEID`, and the job completed on the wrong data.

**Cause.** An adopted run had no record of its nodes' numbers.

**Fix.** The lead's agent tells the list with which the script began. Each replacement's order has its number, and every share that the run had lost by then. A restored cluster takes both from the inventories.

The first fix had an order name only the node that it replaced. That chain broke when a replacement was itself lost: nodes were renumbered, or a lost one stayed in the job.

**Test.** `TestAnAdoptedJobsNodesKeepTheirNumbersAfterManyReplacements`, `TestReplacementsKeepTheirNumbersThroughARestore` and `TestARestoredJobKeepsNoNodeWhoseReplacementWasReplaced`.
