# 1030: in a piece on a Slurm cluster, `tutti run` blamed a scheduler that was "too old"

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** A pilot's order lists no CPUs, which is also the sign of an old scheduler.

**Fix.** It is refused with the true reason, and the manual says to use `srun`. Making it work there would be a new feature.

**Test.** `TestBridgeSaysWhyTuttiRunIsRefused`.
