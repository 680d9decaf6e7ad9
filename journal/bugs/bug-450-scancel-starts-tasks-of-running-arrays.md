# `scancel --me` ran queued tasks of the arrays that it was cancelling

**Found by** a tester, which is a model, on real processes. Of 32 arrays with one running task and one queued, 10 ran the second. The last release won that race.

**Cause.** [Our order](bug-078-scancel-starts-dependents.md) cancelled such arrays one after another, so the first freed nodes while the others still had tasks in the queue. They also came after
every queued job, even one that kept them waiting.

**Fix.** Such an array has its place in the queue, and is held there. It is cancelled with the running jobs. The one at the front needs no hold, and nor does any for a change that frees no nodes.

**Turned down.** Cancelling the queued tasks one by one takes a call for each, and lets a throttle admit the next.

**Test.** `TestScancelTakesQueuedTasksOutOfTheQueueBeforeItFreesANode`.

**Cost.** One more call for each such array. A command that was interrupted between the two [left the array held](bug-760-interrupted-cancel-leaves-an-array-held.md).
