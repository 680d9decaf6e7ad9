# A pilot that Slurm held was taken to be running

**Found by** a tester, which is a model, in reading the code, and shown by a developer on real Slurm. An admin ended a reservation while its pilot was pending. The start was given up because the job
"did not come to the gate", which hid the cause. A reaper would have left that job in the queue for ever.

**Cause.** `squeue` shows such a job as `RESV_DEL_HOLD`, and every state that the bridge did not know counted as running.

**Fix.** The three states of a job that Slurm holds count as pending. The start is still given up, with Slurm's reason, and the workflow is promised another.

**Test.** `TestAPilotThatSlurmHoldsForItsReservationIsNotRunning`.
