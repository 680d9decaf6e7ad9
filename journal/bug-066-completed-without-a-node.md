# A job completed though a node was shut down under it

**Found by** a tester, which is a model. `mpirun` lost a node, the script's last line exited with 0, and the `afterok` dependent ran with no results.

**Cause.** A completion that was heard first was final. A lost node could overturn only a failure or a timeout.

**Fix.** A loss that came first decides, whatever the exit code ([the redesign](bug-063-order-of-reconnection.md)). A node that says nothing is dated by its last sign of life, and one that has rebooted by how long its watchdog lasted.

That alone was too much. A node whose agent alone had been killed or paused is silent too, so a sound job would have run twice where it used to complete. The two differ in one way that can be seen:
the process that stands by on a live node still opens its endpoint. Another agent is now asked to try it, and an answer counts as a sign of life.

**Tests.** `TestAScriptThatExitsAfterAMachineHasDiedHasNotCompleted`, `TestARebootIsDatedByHowLongItsShareRan`, `TestAScriptCompletesIfOnlyTheAgentOfAnotherNodeIsGone`, and on real processes `TestAScriptThatOutlastsAnotherNodesAgentHasCompletedOnlyIfTheNodeLives`.

**Cost.** A new order to agents. A completed job with a silent node is `unknown` until the node timeout, however short its limit. It runs again if that node can be neither heard nor reached before the next attempt.
No endpoint is known for an agent that was silent from before the start, and in an outage [the script's agent must act alone](bug-219-death-after-exit-in-outage.md).

**Considered.** Having the watchdog try every node as each script exits would need no order, but costs every job a handshake for each node, and races with a node that is shutting down.
