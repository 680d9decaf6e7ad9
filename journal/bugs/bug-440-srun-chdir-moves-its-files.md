# 440: `srun -D` read and emptied other files than Slurm's does

**Found by** a tester, which is a model, beside a real Slurm. The last release does the same.

**How it showed.** `srun -D run -i in -o result prog` read `run/in` and overwrote `run/result`. Slurm uses the two in `srun`'s own folder.

**Cause.** Every name counted from the tasks' folder.

**Fix.** A name that is the same for all tasks counts from `srun`'s folder. One with `%t`, `%n` or `%N` counts from `-D`. Slurm 22.05 was run with each of
those, `%j` and `%s`, and does the same. `tutti run` is left as it was, since nobody wrote its scripts for Slurm.

**Test.** `TestSrunsSharedFilesAreInItsOwnFolder`.

**Cost.** A script that was written for the last release's `srun` finds such files one folder up.
