# A hold passed a whole array

**Found by** a developer, on real Slurm, in trying to repeat [another bug](bug-315-jobs-guessed-onto-nodes-they-cannot-use.md). An older array of 12-hour tasks waited for every node. A workflow was promised the start of its first task.

**Cause.** Backfill plans an array's tasks one after another in one record. Once one falls beyond its window, the record has no start, but still has the nodes of the task before. The scan took nodes without a start for a plan in another partition, and left the array out.

**Fix.** A job is left out only if those nodes are outside the partition. Otherwise it counts as one with no plan, for nodes of their kinds.

**Cost.** A workflow now waits behind such an array, as it does behind any other.

**Test.** The last two cases of `TestScanSaysWhichNodesAPendingJobCanUse`.
