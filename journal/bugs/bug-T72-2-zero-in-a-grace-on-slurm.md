# T72-2: a Slurm piece that exited with 0 as a restore stopped it ran again

**Found by** a tester, which is a model.

**How it showed.** `release --restored` released it with the rest.

**Cause.** Only Tutti's own clusters noted an exit with 0 in the grace of a requeue.

**Fix.** A bridge reads a pilot's end by the same rule, `jobspec.ZeroInGrace`.

**Tests.** `TestAnExitWithZeroInTheGraceOfARequeueIsReported`.
