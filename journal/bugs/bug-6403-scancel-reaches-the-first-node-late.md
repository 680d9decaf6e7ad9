# 6403: a scancel that reached the first node late left 5 s of grace

**Found by** CI, where `TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel` failed now and then. With pauses of 1 to 3 s it failed 4 times in 30, and each time the script was killed after 5 s.

**Cause.** Another node's guard had Slurm's SIGTERM over a second before the pilot. The pilot asked Slurm, and learned that it had ended the job.
But only an answer about the pilot's own signal counted toward the grace, so it stopped the script as for a failed node, and had the tasks signalled again.

**Fix.** Either answer counts. The pilot then waits up to 3 s from the guard's word for Slurm's signal, and otherwise stops the script itself, with the whole grace. The tasks are left to Slurm.

**Cost.** If the first node's `slurmd` is away, the script and the other pieces are stopped 2 s later than before, and that node's tasks get their SIGTERM only when it is back.
The script then gets a second one, as it did before.

**A wrong guess.** The test sleeps for 15 s while the lease grows. In every trace the lease was whole.

**Tests.** `TestBridgeGivesTheWholeGraceThoughAScancelReachesTheFirstNodeLate`, on real Slurm, and `TestAPilotAwaitsSlurmsOwnSignalOnceAnotherNodeHasHadIt`.
