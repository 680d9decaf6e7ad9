# 5007: an exit with 0 at Slurm's signal passed for a completion

**Found by** a model that read the code.

**Cause.** The pilot asks the controller why its job was signalled. After 20 s with no answer it went on as if nobody had preempted it.

**Fix.** Such an end has two readings, so the workflow is held. Only a signal that came before the exit, or within 3 s of it, counts.

**Cost.** A script that outlives its owner's SIGTERM, and completes while the controller is away for 20 s, is held too.

**Tests.** `TestAnExitAtSlurmsSignalHasTwoReadingsWhileTheControllerStaysAway`, and `TestBridgeHoldsAPieceThatExitsAtASignalWhichSlurmNeverExplains` on real Slurm.
