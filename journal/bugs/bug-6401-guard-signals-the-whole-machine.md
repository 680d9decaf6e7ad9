# 6401: a guard signalled every process of its job's owner

**Found by** a developer, which is a model, in a trace of the guards. Dozens of tests on separate Slurm clusters of one machine had SIGTERM in the same moment, from one guard with a list of 2,800 processes.

**Cause.** A step's daemon answers `scontrol listpids` before it has made the step's container, whose id is then 0. `proctrack/linuxproc` lists the descendants of that id, which are the whole machine.
A guard that waits for a step that is being launched looks four times a second, and so finds that moment now and then. A sweep could have done the same with SIGKILL.

**Fix.** A step's list that has the guard itself in it counts as empty. The step gets its SIGTERM once it has tasks.

**Test.** `TestAGuardSparesTheMachineThatSlurmListsForAStepBeingLaunched`.
