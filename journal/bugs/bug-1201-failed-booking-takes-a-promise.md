# A booking that failed as it ran took a promised workflow's nodes

**Found by** the outside check, in its first run of the plan `mixed` with faults (seed 4). Four workflows lost their T to "a job with a higher admin priority", though the load has no such job on those clusters.

**How it showed.** In all four, a piece of a running booking had exited with 3 some 20 ms before. We first suspected a node that had just been given up, since one loss came 30 s after a freeze to the tenth of a second. That was chance.

**Cause.** A cluster queues a failed part again until the parent's verdict, since the failure may be for a partner's lost node. A booking that is queued again has the priority that nothing may pass, so it displaced the first hold in its way.
But a booking has no start after its own time. The same step kept the nodes of a `no_requeue` workflow idle for as long as a partner's machine was silent.

**Fix.** A part is not queued again if no attempt can follow: it is a booking whose time has come, or it has `no_requeue` and has run.

**Tests.** `TestABookingThatFailsAsItRunsTakesNoPromisedNodes` and `TestAFailedWorkflowThatCannotBeRequeuedKeepsNoNodes`. The first passed without the fix until the booking failed within 5 s of its start. After that, its part lapses as soon as it is queued.
