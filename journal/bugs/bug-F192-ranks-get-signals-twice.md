# F192: ranks under Open MPI's `mpirun` got each signal twice

**Found by.** A model tester, at 1eb30806.

**How it showed.** Five signals arrived as ten.

**Cause.** Both the ranks and their daemon were signalled, and that passed it on.

**Fix.** Open MPI's launcher and daemons are spared, as `srun` is. A signal for the script alone still reaches a launcher that has taken its place.

**Test.** `TestRealMPIRanksUnderMpirunGetEachSignalOnce`.
