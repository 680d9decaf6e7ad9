# F108: `srun --jobid` dropped every variable that began with SLURM

**Found by.** A model tester, at 1eb30806.

**How it showed.** `SLURM_KILL_BAD_EXIT=1` did nothing, and a user's own `SLURM_MY_OFFSET` never arrived.

**Cause.** The filter for variables that describe a job went by prefix.

**Fix.** It uses the exact names that `jobenv` already had.

**Test.** `TestACommandRunsInsideItsOwnersJob`.
