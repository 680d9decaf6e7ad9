# T42-1: a cancel leaves a job running that a task's `srun` had allocated for itself

**Found by.** A model tester, on a real Slurm, in the fix for T38-3. We kept that fix, since a nested step's lost grace is the commoner harm.

**Cause.** Guards spare every `srun` that has a step, because its tasks get their own signal. That is so only for steps of the same job. The spared one is later killed outright, and so never ends its job. The watchdog has always done the same to one that the script calls.

No fix was attempted, and it has no test.

It has since been [mended](../fences-on-slurm.md).
