# T51-7: a piece failed for good for a `slurmd` that was back by its script's exit

**Found by** a tester, which is a model, in the fix of G10.

**Cause.** When a script failed, each guard asked only whether its `slurmd` answered then.

**Fix.** A guard also compares the daemon's time of boot and its process id with those at the gate. If they differ, the daemon has been away.
Nothing shows whether a step needed it meanwhile, so the failure has two readings, and the workflow is held. That is the path that a failure after a cut already took.
A guard now makes its first call before it says that it is there. Until now a `slurmd` that died in the script's first moment could count as one that never answers.

**A regression,** which a tester found within minutes (H10). The hold came before `retry_on`, though both readings then mean another run. It now counts for such a failure, and for one after a cut.
`TestBridgeHeedsRetryOnAfterARestartOfSlurmd` shows that.

**Cost.** An honest failure is held if a `slurmd` of the piece was restarted during its run.

| Option | Why not |
| --- | --- |
| Run the workflow again | A restart does not show that a step failed for it, and the script may have meant its exit |
| Go by the time of boot alone | Slurm 24.11 starts every `slurmd` afresh at `scontrol reconfigure`, which would hold every later failure on the cluster. It hands its listening socket on, so a daemon that still has that socket has refused nothing |
| Count only the last 15 minutes, as for a cut | A script may run other steps for hours before it exits with the first error |
| Call `slurmd` every few seconds | It would also see one that only hangs, but starts a process on every node of every job that often |

**What is left** is G10-1. A `slurmd` that only hangs for longer than `srun` waits is the same daemon afterwards. `TestBridgeHoldsAPieceThatFailsForASlurmdWhichHung` is expected to fail.

**Tests.** `TestAGuardTellsWhatHasBecomeOfItsSlurmd`. On real Slurm, `TestBridgeHoldsAPieceThatFailsForADeadSlurmdWhichIsBack` and `TestBridgeLetsAPieceFailAfterAReconfigure`.
