# T10-1: scancel now and then cut a plain script's grace to 5 s

**Found by** a tester, which is a model. A few pieces in a hundred lost their checkpoints.

**Cause.** Slurm signals a job's processes one by one. A script that died before its watchdog had been signalled had failed, and a failure has the usual grace.

**Fix.** On Slurm, a script that fails and leaves processes is judged only after its watchdog has waited for up to 2 s for a signal.

A script that exits with 0 is judged at once, since completed work must not pass for lost. That first left its tasks the short grace. Now only the SIGTERM for what it has left waits, and the watchdog's own signal gives those processes the whole grace.

**Cost.** A piece on Slurm that completes and leaves processes ends 2 s later.

**Tests.** `TestBridgeBlamesNoScriptThatIsSignalledJustBeforeItsWatchdog` and `TestBridgeLeavesTasksTheirGraceThoughTheScriptExitsAtSlurmsSignal`, on real Slurm.
