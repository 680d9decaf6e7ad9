# A job completed though a node was shut down under it

**Found by** a tester, which is a model. `mpirun` lost a node, the script's last line exited with 0, and the `afterok` dependent ran with no results.

**Cause.** A completion that was heard first was final. A lost node could overturn only a failure or a timeout.

**Fix.** A loss that came first decides, whatever the exit code ([the redesign](bug-063-order-of-reconnection.md)). A node that says nothing is dated by its last sign of life, and one that has rebooted by how long its watchdog lasted.

That alone was too much. A node whose agent alone had been killed or paused is silent too, so a sound job would have run twice where it used to complete. The two differ in one way that can be seen:
the process that stands by on a live node still opens its endpoint. Another agent is now asked to try it, and an answer counts as a sign of life.

**Tests.** `TestAScriptThatExitsAfterAMachineHasDiedHasNotCompleted`, `TestARebootIsDatedByHowLongItsShareRan`, `TestAScriptCompletesIfOnlyTheAgentOfAnotherNodeIsGone`, and on real processes `TestAScriptThatOutlastsAnotherNodesAgentHasCompletedOnlyIfTheNodeLives`.

**Cost.** A new order to agents. A completed job with a silent node is `unknown` until the node timeout, however short its limit.

## The roll call

That still weakened promise 2. A job that had completed with all its nodes ran again if one died later, before anybody had tried it: [in an outage](bug-219-death-after-exit-in-outage.md), [after an upgrade](bug-302-job-from-before-the-upgrade.md), or [in a hetjob](bug-303-hetjob-completed-in-an-outage.md).

So the script's watchdog now asks every other node as the script exits, and tells of the exit only with their answers. That needs no agent and no scheduler, and is saved with the exit.
The answer comes from the other node's watchdog, which refuses all calls before it stops any task. So a script cannot feel a shutdown and then be answered, which was why this had first been rejected.
If all answer, no later loss counts. If not, the scheduler's evidence decides as before.

**Tests.** `TestAWatchdogAloneFindsWhetherItsScriptsOtherNodeLasted`, `TestANodeThatSaysNothingHoldsUpAnExitOnlyForAMoment`, and on real processes `TestAScriptThatCompletesWithNoAgentAndNoSchedulerNeedsItsOtherNodeOnlyUntilThen`.

**Cost.** A handshake for each other agent as a script exits, 64 at a time. The news of the exit waits for those, and for 1.5 s if a node says nothing.

A machine that does not answer at the exit, and is not heard afterwards, [has the job held](bug-1160-completed-beside-a-silent-machine.md).
