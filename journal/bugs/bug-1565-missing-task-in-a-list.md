# `scontrol hold` exited with 0 for a task that does not exist, if another was named too

**Found by** a tester, which is a model, on real processes, beside a real Slurm. The last release has it too, as do `release` and `update`.

**Cause.** A plain id that matched nothing was sent to its scheduler, which complained. A task's index has no id to send.

**Fix.** The command changes the tasks that are there, names the first of each array that is not, and exits with 1. A task that has finished is still passed over.

**Test.** `TestScontrolNamesATaskThatIsNotThereBesideOneThatIs`.
