# Bug T14-1: an adopted job's replacement staged in the wrong shard

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** Its `prepare` was told another node's `SLURM_NODEID`, and the job completed on the wrong data.

**Cause.** An adopted run had no record of its nodes' numbers.

**Fix.** The lead's agent tells the list with which the script began, and each recruit's whom it replaced. A recruit's number is also saved once it has started, which no run did. If several recruits have replaced other recruits since the backup, they take the free numbers in order, which may be wrong.

**Test.** `TestAnAdoptedJobsReplacementHasTheNumberOfTheLostNode`.
