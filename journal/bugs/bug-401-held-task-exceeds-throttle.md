# Holding a lost task let its array pass its throttle

**Found by** a tester (a model), on real processes.

**How it showed.** A task of a `%1` array lost its agent, and its script ran on. It was requeued behind its fence, and then held. The next task started beside it.

**Cause.** A held task gave up its seat unless its present attempt had begun. The lobby knew nothing of fences.

**Fix, in part.** A task that is held as it is requeued leaves the queue, and keeps its seat until the fence is lifted. That covers a hold for lost tries, one for a completion in doubt, and one that was asked for
while the task was running. It goes for ensembles too. What is left is a hold that is asked for during the fence, while the task's reason says where it may be running.

**Why that is left.** The last release promises both that a throttle is never exceeded, and that a held task gives up its turn. Take two such holds, one with the machine dead and one with it cut off and running the script.
The schedulers have heard the same in both, so the next task starts in both or in neither.

| Option | What it breaks |
| --- | --- |
| Free the seat at once, as now | The throttle, if the machine is alive. The promise counts no held task, but the script runs all the same |
| Free it at the fence | The turn, for 12 minutes. We built this, and undid it: it is how an owner gets an array past a dead machine without losing the task, and the script that first showed [the parent's crash](bug-056-cancelled-fenced-task.md) relies on it |
| Refuse the hold, or answer it at the fence | The same script, and holding a queued job |
| Stop the script first | Nothing can reach a machine that is cut off |

An owner who needs the throttle can leave the task queued, or cancel it.

**Tests.** `TestATaskThatIsHeldForItsTriesKeepsItsSeatWhileItMayBeRunning` and `TestATaskThatWasHeldWhileItRanKeepsItsSeatWhileItMayBeRunning`. `TestKnownHoldingALostTaskLetsTheNextRunBesideIt` is expected to fail.

**Cost.** The next task waits for the fence, as it does after a cancel. A saved ticket has one more possible value.

**A second try** kept the seat whoever held the task and whenever, and passed its tests. We undid that too. The last release's manual says that a held task gives up its turn, and the script that first showed the parent's crash
could no longer set its case up, so that crash lost its check on real processes. An owner who holds a lost task has asked for the next to run.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
