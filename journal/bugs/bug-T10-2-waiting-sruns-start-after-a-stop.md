# T10-2: on Slurm, a waiting `srun` starts its tasks after a stop

**Found by.** A model tester.

**How it showed.** A task farm launched new tasks after its cancel. They got no SIGTERM, and were killed when the grace ended.

**Cause.** Every `srun` is spared the SIGTERM, since it would kill its tasks at once. One that has no step yet is then given the freed nodes.

**Fix.** Only an `srun` that has a step is spared and shielded. It forks a helper once it has one, so the watchdog can tell with no controller. Any other gets the SIGTERM, and withdraws its request.

A step that was being launched still missed its signal. So the pilot now asks Slurm for the steps whose `srun`s are older than the stop, and the guards signal those as they appear.

**Tests.** `TestBridgeLetsNoWaitingSrunStartAfterACancel` and `TestBridgeSignalsTheTasksOfAStepThatWasBeingLaunchedAtTheCancel`, on real Slurm.
