# T1-4: a signal to a job in its grace was acknowledged and dropped

**Found by** a model tester.

**How it showed.** `tutti signal` exited with 0 for a job past its limit, or one that was being requeued or restarted, and nothing arrived.

**Cause.** The fleet and the bridge passed no signal to a run that had been told to stop.

**Fix.** Both pass signals on for as long as the run has processes. `restart-piece` cannot be obeyed then, so it is refused.

**Test.** `TestASignalReachesAScriptInItsGrace` and `TestBridgePassesASignalOnInTheGrace`.
