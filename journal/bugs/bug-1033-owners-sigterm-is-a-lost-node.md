# 1033: `scancel --full --signal=TERM` of a piece ran its workflow again

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The pilot took every SIGTERM for the end of its job or its machine.

**Fix.** Once it has had go, the pilot first asks Slurm. If the job runs on, with no notice of preemption, the script is given the signal and its exit stands. With no answer it is a loss, as before.
A shutdown signals the watchdog too, which blames the node by itself. The guards' `srun` has a process group of its own, since it would kill them for such a signal.

**Test.** `TestBridgeRunsOnceWhateverAScriptDoesToItsJob`, with a SIGTERM for all of it and for its script.

**Cost.** Where Slurm signals only the batch script as it ends a job, the script's grace begins one call later, up to 3 s. Two SIGTERMs within a second count as one.
