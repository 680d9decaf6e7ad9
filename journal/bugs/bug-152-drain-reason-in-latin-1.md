# A drain reason in Latin-1 made a Slurm cluster "unavailable"

**Found by** a tester, which was a model, on real Slurm. `tutti nodes` retried for 10 s, and then blamed the scheduler.

**Cause.** The reason went into an answer as it was, and such an answer cannot be encoded.

**Fix.** Every field that Slurm prints is made valid as it is read. Only a job's name is kept as it is, since it goes back to `scancel` and nowhere else.

**Test.** `TestScanHasPendingJobsOfPartitionsThatShareNodes` has such a reason.
