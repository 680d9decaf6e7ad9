# T79-3: too many ids for an admin's command

A model tester found it. After a restore with 1,100,000 tasks on one cluster, `release --restored` released only the parent's jobs, and printed 85 MB of errors.
With 220,000 jobs, the command that `revoke` prints was too long for a shell.

**Cause.** The first named each task, and a request has room for a million ids. The second printed one line, however long.

**Fix.** An array stands for its tasks if a restore holds them all. A task that is set apart meanwhile still stops that array's release, as the scheduler checks each.
`revoke` prints a command for each 20,000 jobs.

**Tests.** `TestAnArrayStandsForItsTasksIfARestoreHoldsThemAll` and `TestAShellCanRunTheCommandsForARevokedUsersJobs`. The tester's script passes.

**Left.** Both commands list the whole queue first. On three busy cores a million tasks took longer than their 10 s. `release` has `--timeout`, and `revoke` has not.
