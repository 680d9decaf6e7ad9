# 5005: `srun` can blame a rank that only felt another's crash

**Found by.** A full run of the checks.

**How it showed.** `TestRealMPIWorldsEndWhenARankFails` got exit code 14 from task 1, and not 137 from task 2. With Open MPI 5 that happened in 1 run of 40, and in 1 of 40 at 1eb30806.

**Cause, by reading.** The last rank dies while another is still in `MPI_Comm_split_type`. That one aborts, and its word reaches `srun` before that of the crash, which comes from another cluster.

**Fix.** The blame is settled once every task has been heard. A rank that died of a signal before the step was stopped goes before any other end, which is still named. SIGPIPE, SIGABRT and SIGTERM do not, since they may answer another rank's abort. A crash whose news comes over half a second late cannot be told from the stop's own doing.

**Test.** `TestACrashOutranksTheAbortOfARankThatFeltIt`.
