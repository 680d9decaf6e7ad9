# E83: a lower job took the nodes of a workflow that was about to be requeued

**Found** by a model that read the journal, and shown in the simulator. A machine died 1 s before a partner on another cluster completed.

**Cause.** The partner's cluster kept the workflow's place only once it had heard of the silence, which takes over 2 s.

**Fix.** A piece that completes keeps that place for 3.5 s, or until the parent says that the attempt is over. A lower workflow with a fixed start is not promised one behind such a place.

**Cost.** Those nodes idle for up to 3.5 s, unless a higher job wants them. When all pieces end together, they idle for a round trip to the parent.

**What stays.** The row's other half is a narrow job that takes the nodes of a piece, just before a second piece on that cluster ends early too. Until that second end, the cluster sees what it would if the piece ran to its limit,
and promise 4 then has the narrow job start. A longer wait only moves the moment. A new leader takes neither wait over.

**Test:** `TestNoJobTakesTheNodesOfAWorkflowThatIsAboutToBeRequeued`.
`TestKnownANarrowJobTakesTheNodesOfAPieceThatEndsSecondsBeforeAnother` is expected to fail.
