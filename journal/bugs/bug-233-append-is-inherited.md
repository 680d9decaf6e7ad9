# A job's append mode passed to the jobs that it submitted

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** An inner job with `--open-mode=truncate` kept stale output in the file of its `srun -o`.

**Cause.** A job that appends is now given `SLURM_OPEN_MODE=a`, and nothing dropped that at submission.

**Fix.** It is dropped within a job. Outside one it is the user's own, and is passed on as before.

**Test.** `TestAJobsAppendModeIsNotInherited`.
