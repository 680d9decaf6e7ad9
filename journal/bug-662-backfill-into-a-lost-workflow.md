# A shorter job takes the nodes of a workflow that has lost a machine

**Found by** a tester, which is a model, on real processes, in reading the fix for a hetjob's place. The limit was 2 h, and the script, on two nodes of another cluster, exited with 0 or 1. A lower job of 1 h started on its first node at once. The last release does the same for 1.

**Cause,** inferred. A leased run's nodes are freed one by one. While the second is being stopped the plan counts it busy until the limit, so the part is reserved for then, and the first is a gap. A piece of one node passes.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
