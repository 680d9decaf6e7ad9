# T10-2: on Slurm, a waiting `srun` starts its tasks after a stop

**Found by.** A model tester.

**How it showed.** A task farm launched new tasks after its cancel. They got no SIGTERM, and were killed when the grace ended.

**Cause.** Every `srun` is spared the SIGTERM, since it would kill its tasks at once. One that has no step yet is then given the freed nodes.

**Still open.** No fix was tried. One would signal each `srun` that has no step, or have the guards signal each step that begins in a grace and was asked for before it.

**Test.** `TestKnownBridgeLetsAWaitingSrunStartAfterACancel` is expected to fail.
