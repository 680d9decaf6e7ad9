# Q29: three seconds without a directory service killed healthy workflows

**Found by** two testers, which are models.

**How it showed.** A running workflow was requeued with "Slurm no longer knows its job", while its pilot called twice a second. A waiting one put 20 pilots into the queue in 30 s.

**Cause.** `squeue --user` lists nothing and exits with 0 while it cannot look the user up. Without that option it names every owner `nobody`, and the name was part of a job's identity. The bridge believed the first listing that lacked a job.

**Fix.** Jobs are listed with their owners' numbers, and the driver keeps each name that it has once found. A known job that a listing lacks is asked for by its number. A piece whose pilot still calls is not lost.
A queued pilot's label is submitted only until Slurm has taken it. The pilot's own look for its receipt had the same `--user`, and now goes by number too.

A model that read the code found two more places where no answer passed for a good one. A new job whose `squeue` failed was never checked for a plug-in's changes, and now is before the next scan. A list of silent nodes that could not be read cleared every node, and now clears none.

**What failed on the way.** We meant to count every complaint on standard error as a failure. But Slurm's commands repeat mistakes in `slurm.conf` there, so such a cluster would never have been scanned. Only `Invalid user` counts, and the question by number covers the rest.
A new process that cannot look a user up takes the number from a job with the right number and submit time. It first took any such job, in a map's order, and an older test failed by chance. It takes the oldest.

**Tests.** `TestAKnownJobIsFoundWhateverOneListingSays` and its neighbours, `TestAPieceThatCallsOutlastsListingsThatLackItsJob`, `TestPilotsThatSlurmTakesAndDoesNotListAreFew`, `TestAListOfSilentNodesThatCannotBeReadClearsNone`, and `TestBridgeRunsAWorkflowAtAnUntidyCentre` on real Slurm.

**Cost.** One more `squeue` for each job that Slurm forgets while the bridge follows it. A job that Slurm has really lost is given up only once its pilot has been silent for 2 s. A plain account starts nothing during such an outage.
