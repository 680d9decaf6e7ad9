# T33-3: an urgent job waits for a completed piece's bytes (open)

**Found by** a tester, which is a model. It came with T29-1's fix.

**How it showed.** A preemptible model wrote a line to a far service in a cut, and exited with 0. An urgent job for its idle node was promised the model's limit, an hour away.

**Cause,** by reading. The run keeps its nodes until its bytes have crossed, but its outcome is decided. `PreemptibleUntil`, `Preempt` and `chargeForEmptying` each pass over such a run, since it used to end within a grace.

**Why it is open.** No fix was built. To take the node by ending the wait would bring T29-1 back: the service would be stopped without its bytes, in a workflow that is `completed`.
A right fix frees the nodes while the parent still holds the service's stop, or turns the completion into a preemption. Neither is small. T29-1's fix stays, since its loss was worse than this wait.

**Test.** `TestKnownAnUrgentJobWaitsForACompletedPiecesBytes`, an expected failure.
