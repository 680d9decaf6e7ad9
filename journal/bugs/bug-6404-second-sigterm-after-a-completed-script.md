# 6404: the tasks of a script that exited with 0 at Slurm's signal got a second SIGTERM

**Found by** CI, where `TestBridgeLeavesTasksTheirGraceThoughTheScriptExitsAtSlurmsSignal` failed now and then.

**Cause.** The watchdog waits 2 s for Slurm's signal. The pilot waited only 1 s before it had the tasks signalled, and did not ask Slurm. On a busy machine, Slurm took up to 2 s to reach every step.

**Fix.** The pilot asks Slurm after 1 s, and has the tasks signalled after 2 s unless Slurm has ended the job.

**Cost.** Tasks that a completed script leaves get their SIGTERM 1 s later, and so have the usual 5 s where they had 6.

**What is left.** The test's script exits first, and its `scancel` follows. If a stall keeps that from the controller for 2 s, the tasks are rightly signalled for the exit, and then by Slurm.
With pauses of 1 to 3 s for over a quarter of the time, that failed 2 runs in 34. Both traces show such a pause.

**Test.** `TestTheTasksOfACompletedScriptAreLeftToSlurmIfItHasEndedTheJob`.
