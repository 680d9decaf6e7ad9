# Q17 on Slurm: a slow profile began a script 8 s after its partners

**Found by** a tester, which is a model.

**How it showed.** With a profile of 8 s a script began at T + 8.2 s. With a variable in `dir` the profile ran twice, and the start was missed. The script also lacked the profile's umask (Q9) and limits.

**Cause.** The launcher ran the profile after T, and took only its variables.

**Fix.** A pilot whose script may need the profile runs that once, and is not ready until it has. The start order then carries the variables. Under a plain account a guest also gets the profile's limits and umask. A queued pilot does not know its script yet, so it always does so.

**What failed on the way.** We thought of taking the login node's environment, as `sbatch` does. That is as old as the connection, and a partner's guest has no login node.

**Tests.** `TestBridgeRunsAWorkflowAtAnUntidyCentre`, whose script begins 0.2 s after T with a profile of 6 s.

**Cost.** A pilot comes to its gate later by its profile's time, and gives up after 100 s. With a reservation, the lead time must cover that. A pilot that was queued before the upgrade runs the old program, and still has the bug (T74-4).
