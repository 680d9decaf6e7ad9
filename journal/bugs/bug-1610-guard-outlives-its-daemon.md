# A guard stayed for ever if its step's daemon had been killed

**Found by** a developer, which is a model, on real Slurm, from a lead: two pilots' guards were still there hours after a run of the outside check.

**Cause.** Once its node is empty, a guard waits for Slurm's SIGTERM. That comes from its `slurmstepd`, and under `proctrack/linuxproc` nothing else can find the guard.

**Fix.** It also leaves when its parent has changed.

**Test.** `TestAGuardLeavesOnceItsStepsDaemonHasDied`, which covers only the wait.

**Not looked into.** With a `slurmstepd` killed under a running script, Slurm still showed the job as running 100 s later, and the workflow was `unknown`. With all of Slurm's daemons gone but the steps', the guards stay too.

**Run again.** A guard speaks through its `slurmstepd`, so its node counts as silent, and the state is rightly `unknown` for the node timeout of 120 s. The first look had stopped at 100 s. After 123 s the workflow, whose scripts had exited with 0, is held. With the batch step's daemon killed it completes. See `TestBridgeGetsOverTheDeathOfAStepsDaemon`.
