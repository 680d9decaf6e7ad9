# T3-4: a script was told a partition that `-M` had overridden

**Found by.** A model tester.

**How it showed.** It ran on one cluster, and `SLURM_JOB_PARTITION` named another.

**Cause.** A lone partition was always kept.

**Fix.** One that names a cluster gives way to the piece's own.

**Test.** `TestAnOverriddenPartitionIsNotToldToTheScript`.
