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

## What cannot hold together

One case still runs again that the last release let stand: a machine that does not answer at the exit, and is neither heard nor reached before the next attempt.
Take two jobs that run `ssh other work; echo done`, and whose other machines go silent for good at the same moment. In the first, the work had just finished, and a cable was pulled before its reply. In the second, the machine
lost power before it had finished. Both scripts exit with 0, and every process that can still be asked has seen the same. Letting both stand is this bug, and running both again repeats the first.

Whether the script had a step on that node is known, but would not settle it, as the example shows. So such a machine counts as a failed node, as it does if the script runs on for two minutes more. `no_requeue` makes the other choice of fault.
