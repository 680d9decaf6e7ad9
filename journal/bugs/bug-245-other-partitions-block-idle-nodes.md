# Another partition's queue kept workflows off idle nodes

**Found by** two testers, which are models, in reading new fixes. Forty jobs waited in an overlapping partition for one busy node. A workflow for idle nodes was promised a start days away.

**Cause.** [My fix](bug-147-higher-job-of-another-partition.md) counted every such job, and guessed it onto any node that looked like those it shares. I had bounded the guess by Slurm's start for the job, but most of a long queue has none.

**Fix.** Such a job counts only if Slurm shows a start for it, and is guessed only onto the shared nodes themselves.

**What is left.** A job of another partition that has no start yet can be passed, as in the last release. Arrays were [a bug of their own](bug-315-jobs-guessed-onto-nodes-they-cannot-use.md).
The first is a case of the known issue of order on a Slurm cluster, where a hold delays a higher job that has no plan yet: see `TestHoldNeverDelaysAHigherJobThatHasNoPlanYet`.

**Tests.** `TestJobOfAnotherPartitionIsGuessedOnlyOntoTheNodesThatItShares`, `TestScanHasPendingJobsOfPartitionsThatShareNodes`.
