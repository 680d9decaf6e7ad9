# A hold passed a higher job of another partition

**Found by** a tester, which was a model, on real Slurm. Two partitions shared their nodes. An older job waited in the other one, for a start two days off. A workflow was promised that very start, and ran first.

**Cause.** Backfill names no nodes for a job beyond its window. The scan kept a pending job only if it had a plan on the bridge's nodes, or named the bridge's partition.

**Fix.** A job without a plan also counts if one of its partitions shares nodes with the bridge's. It is guessed onto the kinds of node that they share. If its partitions have
other nodes too, the guess is no sooner than the start that Slurm shows. Without that bound, a job that waits for nodes outside would be guessed onto idle ones inside, for ever.

**What failed.** I first used that bound for every such job. The tester's script still failed: the running job ended early, Slurm's start was stale until its next pass, and the hold moved into the gap. For a
partition with other nodes that gap remains, for up to one backfill cycle. It is part of [what a bridge cannot know of Slurm's order](bug-035-order-on-slurm.md).

**Tests.** `TestHigherJobOfAnotherPartitionKeepsItsStart`, `TestScanHasPendingJobsOfPartitionsThatShareNodes`.
