# Holding a lost task let its array pass its throttle

**Found by** a tester (a model), on real processes.

**How it showed.** A task of a `%1` array lost its agent, and its script ran on. It was requeued behind its fence, and then held. The next task started beside it.

**Cause.** A held task gave up its seat unless its present attempt had begun. The lobby knew nothing of fences.

**Fix, in part.** A task that Tutti holds for its lost tries leaves the queue, and keeps its seat until the fence is lifted. That goes for ensembles too.

**What failed.** At first every held task kept its seat. But the last release's manual promises that a held task gives up its turn, and that is how an owner gets an array past a dead machine without losing the task.
The script that first showed [the parent's crash](bug-056-cancelled-fenced-task.md) does just that, and could no longer run. The two cannot both hold, so a hold that a person asks for frees the seat as it did.

**Tests.** `TestATaskThatIsHeldForItsTriesKeepsItsSeatWhileItMayBeRunning`. `TestKnownHoldingALostTaskLetsTheNextRunBesideIt` is expected to fail.

**Cost.** The next task waits for the fence, as it does after a cancel. A saved ticket has one more possible value.
