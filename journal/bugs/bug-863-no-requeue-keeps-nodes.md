# A workflow that could not be requeued kept its nodes in a silence

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-661-workflow-lost-near-its-limit.md). No release has it.

**How it showed.** A `no_requeue` workflow ended while one machine was silent. A lower job waited two minutes for its other nodes.

**Cause.** The cluster did not know that it could not be requeued.

**Fix.** A part now says so.

**Test.** `TestAWorkflowThatMayNotBeRequeuedKeepsNoNodesInASilence`.

**Cost.** An optional field.
