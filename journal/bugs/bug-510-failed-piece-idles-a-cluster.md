# A piece that failed during an outage kept its nodes idle

**Found by** a developer (a model), by reading and then in the simulator.

**How it showed.** The parent had been down for a minute when a workflow's piece failed. No lower job could have its nodes until the parent returned.

**Cause.** A cluster queues a failed piece's part again, in case the workflow is requeued. Without the parent it drops all waiting parts after 25 s, but did so only once.

**Fix.** A part that is queued after that has 25 s of its own.

**Test.** `TestAPieceThatFailsDuringALongOutageIdlesNoNodes`.

**Cost.** After a longer outage the requeued workflow may find lower jobs on its nodes, as any waiting one may.
