# T80-1: `srun` kept dialling a share that had been swapped

**Found by** a tester, which is a model. It came from [making the launch ready before T](../a-launch-ahead-of-its-start.md).

**How it showed.** A node's watchdog was stopped a second before T, and word of that came just after T. The share was replaced on the same node. The workflow was `running`, and its first `srun` tried the old endpoint for five minutes.

**Cause.** The script had begun with a roster from before the swap. A script that was told of other nodes than its run has is stopped, but here the names were the same.

**Fix.** A run counts the swaps of shares whose endpoints may have been given out, and that count is part of what its script was told. So the attempt is made again, as it is for any swap that a script has missed.

**Not chosen.** The new share could listen at the old address, with the old key. A step that had already called the old listener would still have failed.

**Tests.** `TestAScriptHasItsRosterBeforeItsStartAndAnotherAfterASwapOnTheSameNode` and `TestAScriptThatMissedASwapOnTheSameNodeWasToldAmiss`.

**What it costs.** Such an attempt used to go on, and is now repeated. That fails a `no_requeue` workflow.
