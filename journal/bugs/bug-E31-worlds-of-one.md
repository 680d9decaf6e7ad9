# E31: a wrapper made MPICH run worlds of one, and the step succeeded

**Found by** the developers, who are models.

**How it showed.** `srun sh -c 'exec env -i ./world'` only warned.

**Cause.** A program that is merely named, as to `ls`, looked the same.

**Fix.** If no task has joined, and the command or a script that it names gives an MPI program to `env -i`, the step fails. `--mpi=none` allows it.

**What stays open.** Other ways to empty it, such as `exec -c` or Python's. To fail wherever Tutti warns would fail `srun cp ./world /tmp`.

**Test.** `TestRealMPIWrapperThatEmptiesTheEnvironmentFailsItsStep`. `TestRealMPIWrapperThatEmptiesTheEnvironmentMakesNoWorldsOfOne` is expected to fail.
