# 20: behind `env -i`, MPICH ran each task as a world of one

**Found by** the model that built MPI's wire-up, which left it as a limit in the manual.

**Cause.** MPICH finds its step by variables alone. Without them it runs by itself, touches nothing of Tutti's, and exits with 0.

**Fix, in part.** `srun env -i PROGRAM` is refused if the program is linked with an MPI library, unless the step has one task or says `--mpi=none`. The
message names `--export=NONE`, which does what was meant. Slipping the variables back in would have changed what `env -i` means.

**What remains.** A wrapper that empties the environment itself looks like any task that is not MPI, under Slurm too. Watching every process's libraries would miss the short ones.
A launcher that Tutti does not know sees only group 0 of a hetjob, as in Slurm, and Tutti cannot tell its daemons from other tasks.

Under `strace`, such a program never touches the PMI descriptor that it still has. The only settings that it reads from a file are those of UCX and of the resolver.

Failing the step is no answer either. All that Tutti could see is a process with an MPI library in its memory and no `PMI_*` in its environment. A serial tool that is linked with a parallel HDF5 looks the same,
as does a program whose wrapper drops those variables so that it runs alone. Both are right today, and would be killed. This was reasoned, not built.

**Tests.** `TestRealMPIProgramIsNotRunBehindAnEmptiedEnvironment`. `TestRealMPIWrapperThatEmptiesTheEnvironmentMakesNoWorldsOfOne` is expected to fail.

**Cost.** None.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
