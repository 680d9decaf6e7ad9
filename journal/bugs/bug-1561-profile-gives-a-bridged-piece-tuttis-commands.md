# In a login shell, a piece on a Slurm cluster cancelled an unrelated job of Tutti's

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**How it showed.** The owner's profile had the manual's line that puts `slurm-links` first on `PATH`. In the piece, `srun` was refused, and `scancel $SLURM_JOB_ID` took Slurm's number for one of Tutti's.

**Cause.** The pilot mends `PATH` only before the shell starts.

**Fix.** The script's environment names the folder of Slurm's commands. Where it does, Tutti's `srun` has Slurm's take its place, and so do `scancel`, `scontrol`, `squeue` and `sacct` if they are given that job's number.

| Option | Why not |
| --- | --- |
| A folder of links that is put first after the profile, as on Tutti's own clusters | A pilot has only temporary folders. `PATH` travels to other nodes and later jobs, where anyone could make one of that name |
| Hand over every command | A script may put Tutti's first on purpose, to submit or follow its next workflow |

At first any run of digits counted as that number. Another tester showed that `scancel 1001_7` then went to Slurm from its job 7, and cancelled nothing (1693).

**Tests.** `TestABridgedPieceThatFindsTuttisCommandsStillActsOnItsOwnSlurmJob` and `TestOnlyAJobsIDNamesIt`.
