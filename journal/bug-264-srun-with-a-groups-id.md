# `srun --jobid` with a later het group's id runs on group 0

**Found by** a tester, which is a model, in reading new fixes. The last release does the same, since every group had one id. The same id in `SLURM_JOB_ID` is now refused.

**Cause.** `checkJob` drops what follows the `+`, and `readJobVariables` does not know it.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
