# Holding a lost task let its array pass its throttle

**Found by** a tester (a model), on real processes.

**How it showed.** A task of a `%1` array lost its agent, and its script ran on. It was requeued behind its fence, and then held. The next task started beside it.

**Cause.** A held task gave up its seat unless its present attempt had begun. The lobby knew nothing of fences.

**Fix.** A held task leaves the queue, and keeps its seat until the fence is lifted, whoever held it and whenever. It goes for ensembles too.

**What failed.** We built this once, and undid it for a hold that is asked for during the fence. Such a hold was how an owner got an array past a dead machine, and the script that first showed
[the parent's crash](bug-056-cancelled-fenced-task.md) uses it so. But the schedulers cannot tell a dead machine from one that is cut off, so that also ran two tasks at once. A late turn costs only time, and `tutti dead` ends the wait.

**Tests.** `TestALostTaskThatIsHeldKeepsItsSeatWhileItMayBeRunning`, `TestATaskThatIsHeldForItsTriesKeepsItsSeatWhileItMayBeRunning` and `TestATaskThatWasHeldWhileItRanKeepsItsSeatWhileItMayBeRunning`.
`TestACancelledTaskThatMayStillRunIsNotLetIn` had relied on the early turn. It now wants the last task to wait for the fence, and then run.

**Cost.** The next task waits for the fence, for up to 12 minutes, as it does after a cancel. A saved ticket has one more possible value.
