# A het group's id was no longer a dependency

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** `sbatch -d afterok:$SLURM_JOB_ID_HET_GROUP_1` was refused, and so was `srun --jobid`.

**Cause.** [Our fix](bug-077-scancel-ends-jobs-not-named.md) made that id `7000+1`, which those did not read.

**Fix.** A dependency on a piece is one on its workflow, and `srun` takes a piece of its own job. Tutti's own verbs still refuse the form and say what to give, since `cancel` would otherwise end the whole job.

**Test.** `TestAPieceMayBeADependency`. The change to `srun` has none.
