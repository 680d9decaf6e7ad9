# 535: `srun` ignored `SLURM_UMASK`

**Found by** a tester, which is a model, as a lead beside a real Slurm. With `SLURM_UMASK=077`, tasks made files that others could read.

**Cause.** Only `sbatch` read the variable.

**Fix.** `srun` reads it by the same rule: not within a task, where it has the umask with which that began.

**Test.** `TestSrunHeedsSlurmsUmaskOutsideAStep`.

**Cost.** None.
