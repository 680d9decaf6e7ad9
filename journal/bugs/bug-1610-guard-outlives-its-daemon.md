# A guard stayed for ever if its step's daemon had been killed

**Found by** a developer, which is a model, on real Slurm, from a lead: two pilots' guards were still there hours after a run of the outside check.

**Cause.** Once its node is empty, a guard waits for Slurm's SIGTERM. That comes from its `slurmstepd`, and under `proctrack/linuxproc` nothing else can find the guard.

**Fix.** It also leaves when its parent has changed.

**Test.** `TestAGuardLeavesOnceItsStepsDaemonHasDied`, which covers only the wait.

**Not looked into.** With a `slurmstepd` killed under a running script, Slurm still showed the job as running 100 s later, and the workflow was `unknown`. With all of Slurm's daemons gone but the steps', the guards stay too.
