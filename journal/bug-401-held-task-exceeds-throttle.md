# Holding a lost task let its array pass its throttle

**Found by** a tester (a model), on real processes.

**How it showed.** A task of a `%1` array lost its agent, and its script ran on. It was requeued behind its fence, and then held. The next task started beside it.

**Cause.** A held task gave up its seat unless its present attempt had begun. The lobby knew nothing of fences.

**Fix.** A task that is held during its fence leaves the queue, and keeps its seat until the fence is lifted. That goes for ensembles, and for the hold after five tries.

**Test.** `TestAHeldTaskKeepsItsSeatWhileItMayBeRunning`.

**Cost.** The next task waits for the fence, as it does after a cancel. A saved ticket has one more possible value.
