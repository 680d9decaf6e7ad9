# 46: MPICH 4.0.2 hangs in `MPI_Finalize` between machines

**Found by** the outside check, which a model wrote. It hung under Slurm's own `srun` too.

**How it shows.** With UCX held to TCP it repeats on one machine: 5 of 6 steps of 8 ranks hung, and 6 of 6 of 16, after every rank had done its work.

**Cause.** It is in MPICH. A rank that has closed its connections waits at a PMI barrier, and answers no peer that is still closing its own.
MPICH removed that barrier in its pull request 6596.

**Not fixed.** Tutti could let ranks past the barrier early, but nothing tells it from those in `MPI_Init`, on which shared memory and addresses
depend. Ranks that finalize 0.1 s apart did not hang in 16 steps, but only the program can arrange that. The manual now says to use a newer MPICH.

No setting that we tried helps enough to be a default. Of 5 steps of 8 ranks, 3 hung with `UCX_TCP_PUT_ENABLE=n`, and all with `UCX_TCP_CONN_NB=y`.

**Test.** `TestRealMPIRanksOfMPICH4FinalizeOverTCP` is expected to fail.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
