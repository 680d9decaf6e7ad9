# Bug 5700: an agent's restart cost a piece that was starting again its attempt

**Found by** a developer, which is a model, when `TestAnAgentsRestartRepeatsNoStageInOfAPieceThatIsStartingAgain` failed twice on two cores. It is narrowed.

**How it showed.** After `restart-piece` the job was requeued, since "it lost a node (the agent of ash2 restarted)".

**Cause.** A session outlasts its agent by up to 2 s. If the old script ended in that time, the order to start again went to the dead agent. The new one lacked the share, which counts as a loss.
Our first guess was that the test should wait for the new agent. But the manual says that a job outlives such a restart, so the test is unchanged.

**Fix.** A node that only stands by for the script is ordered again, if it has not rebooted and its window is still open. No step can have reached it, so nothing runs twice.

**Still open.** The job is requeued if the order was for the script's own node, where one that never came looks like a record that was lost. So it is if the agent is away for over 4 s, since the script has begun without that node. Neither was tried.

**Tests.** `TestAPieceStartsAgainThoughAnotherNodesOrderWentToAnAgentThatHasRestarted`. `TestKnownAPieceIsRequeuedIfItsNewScriptsOrderWentToAnAgentThatHasRestarted` is expected to fail.

**Later.** The rest is fixed, and these tests have been replaced: see [one way to a loss](../one-way-to-a-loss.md).
