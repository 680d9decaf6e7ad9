# T70-8: a queued pilot took the only node that its sibling could use

**Found by** a tester, which is a model.

**How it showed.** On idle clusters the start took 130 s.

**Cause.** Each pilot could have every node that suited it.

**Fix.** A pilot does without a kind of node that its siblings could not spare, if it can.

**Tests.** `TestAQueuedPilotLeavesTheOnlyNodeThatItsSiblingCanUse`.

**Cost.** It may wait while such a node is idle.
