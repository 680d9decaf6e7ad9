# F70: a second SIGTERM after scancel killed the save

**Found by** a tester, which is a model. The command that a script's handler had started was killed a moment later.

**Cause.** Slurm 22.05 signals every process of the job, and the watchdog then signalled them again. The guards could do the same to tasks.

**Fix.** In a Slurm job, a watchdog that has had the signal itself sends none. The pilot has the guards send none once Slurm says that it has ended the job.

**Cost.** If someone signals only the watchdog of such a piece, the script gets SIGKILL after 5 s with no warning.

**Tests.** `TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel`, on real Slurm.
