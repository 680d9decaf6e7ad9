# `plan` and `submit` succeeded for a piece that its Slurm could never run

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** `plan` said that it would wait for a promise. `submit --quiet` printed the id of a job that had already failed, and exited with 0.

**Cause.** Only the bridge knows a partition's limits, and says so in its quote. A plan ignored that mark, and `submit` the state in its answer.

**Fix.** Such a plan is refused as bad input, as on Tutti's own clusters. `submit` still prints the job, and exits with 10 if it has failed without starting.

**Turned down.** Refusing the submission itself. The job exists by then and has used its key, and the quote may come after the answer. For that reason `submit` can still exit with 0, as `sbatch` always does.

**Tests.** `TestAPlanOfWhatAClusterCanNeverRunIsRefused` and `TestSubmitFailsWithAJobThatHasFailedWithoutStarting`.
