# T63-11: tasks had no SIGTERM at a cancel, after one for the guards alone

**Found by** a tester and a reader of the code, which are models.

**How it showed.** After `scancel --signal=TERM` for step 0, a cancel within a second killed the tasks unwarned. By reading, so did one failed `scontrol show step`, for a step that was being launched.

**Cause.** A guard took its own SIGTERM as proof that the tasks had had one. The pilot asked for the steps only once.

**Fix.** A second after a stop of Tutti's own, the pilot asks Slurm if any guard has had a signal. Unless it is ending the job, the guards signal the tasks. It asks for the steps until Slurm answers.

**What failed on the way.** Having each guard decide would give a second SIGTERM whenever a machine shuts down, since the job runs on then too.

**Tests.** `TestBridgeSignalsTasksAtACancelThatFollowsASignalForTheGuardsAlone` and `TestAStepThatIsBeingLaunchedIsNamedThoughSlurmFirstFailsToListIt`.

**Cost.** Those tasks lose a second of their grace. If the earlier signal was for all steps, they get two.
