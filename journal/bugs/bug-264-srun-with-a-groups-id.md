# `srun --jobid` with a later het group's id runs on group 0

**Found by** a tester, which is a model, in reading new fixes. The last release does the same, since every group had one id. The same id in `SLURM_JOB_ID` is now refused.

**Cause.** The check of `--jobid` dropped what follows the `+`, and that of `SLURM_JOB_ID` did not know it.

**Fix.** One function reads both, and a group's id stands for `--het-group`. If the two options disagree, the step is refused. An option wins over the variable.
`tutti run` refuses another group's id.

**Test.** `TestAGroupsIDChoosesThatGroup`.

**Cost.** None.
