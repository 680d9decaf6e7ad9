# An enclosing Slurm step's labels got into a new job's data

**Found by** a tester, which is a model, on real processes. It is a regression from heeding `srun`'s input variables.

**How it showed.** `sbatch` was called from a task of a real `srun -l`. The new job's `srun cat in > out` wrote `0: ` before each line.

**Cause.** `SLURM_LABELIO` is both an input of `srun` and something that Slurm's sets for its tasks. We had sorted each name into one kind or the other.

**Fix.** It is dropped from a submission that is made inside a step, as are the bindings and the CPU frequency, which Slurm sets in the same way.

**Test.** `TestAnEnclosingStepsOptionsAreNotInherited`.
