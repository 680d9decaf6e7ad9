# F31: a restarted script was told another start

**Found by** a model tester.

**How it showed.** Its `TUTTI_START` differed from its partners', so it could not find files named after T.

**Cause.** A recruit's order moved the start, so that the start and what was left of the limit gave the right end.

**Fix.** The order keeps the start, and says how much of the limit is spent. `SLURM_JOB_START_TIME` keeps its first value too.

**Test.** `TestARestartedTaskOfAnEnsembleIsToldItsFirstTimes`.
