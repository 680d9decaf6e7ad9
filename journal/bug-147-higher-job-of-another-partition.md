# A hold passed a higher job of another partition

**Found by** a tester, which was a model, on real Slurm. Two partitions shared their nodes. An older job waited in the other one, for a start two days off. A workflow was promised that very start, and ran first.

**Cause.** Backfill names no nodes for a job beyond its window. The scan kept a pending job only if it had a plan on the bridge's nodes, or named the bridge's partition.

**Fix.** A job without a plan also counts if one of its partitions shares nodes with the bridge's. It is guessed onto the kinds of node that they share, and no sooner than the start that
Slurm shows for it. Without that bound, a job that waits for nodes outside the bridge's partition would be guessed onto idle ones inside it, for ever.

**Tests.** `TestHigherJobOfAnotherPartitionKeepsItsStart`, `TestScanHasPendingJobsOfPartitionsThatShareNodes`.
