# T3-3: `srun` outside a job ignored its sizes and dependency in variables

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** With `SLURM_NTASKS=3` it ran one task, and exited with 0.

**Cause.** It read only the variables that `sbatch` has under another prefix.

**Fix.** It reads the others as options.

**Test.** `TestSrunOutsideAJobHeedsItsVariables`.

**What a tester then found.** With fewer tasks than nodes, the job was made smaller and its step was not (T8-2). Only the job is now given `--nodes`.
