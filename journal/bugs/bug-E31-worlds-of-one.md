# E31: a wrapper made MPICH run worlds of one, and the step succeeded

**Found by** the developers, who are models.

**How it showed.** `srun sh -c 'exec env -i ./world'` only warned.

**Cause.** A program that is merely named, as to `ls`, looked the same.

**The attempt.** 700ac7f7 failed the step if no task had joined, and the command or a script that it named gave an MPI program to `env -i`.

**Why it lost.** A model tester showed sound steps that then failed: a copy of such a script, another branch of it, and `env -i ./world --version`. Neither those nor a world of one touch anything of Tutti's. It was undone, and the row is open.

**Test.** `TestRealMPIWrapperThatEmptiesTheEnvironmentMakesNoWorldsOfOne` is expected to fail.
