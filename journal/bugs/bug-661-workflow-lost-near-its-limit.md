# A workflow that lost a machine near its limit lost its place

**Found by** a tester, which is a model, on real processes, in reading the same fix for ordinary jobs. A machine died 4 s before the limit. A lower job took the other node at the limit, and the workflow waited an hour. The last release does the same.

**Cause.** A cluster queued a part again by itself for a loss or a failure. A timeout was neither, and the parent's word of it even took the part out for good. So was an end with no outcome yet, as when the silent machine has the script.

**Fix.** A part is also queued once its attempt has freed a node, for as long as one of its machines on that cluster is silent, or a piece that has timed out is still stopping. The cluster takes it out again by itself.

**Tests.** `TestAWorkflowThatLosesAMachineKeepsItsNodesFromLowerJobs` and `TestAWorkflowThatIsNotRequeuedKeepsNoNodes`.

**Cost.** Lower jobs may wait up to the node timeout for a workflow that turns out to have ended.

**What failed.** Keeping the place on the workflow's other clusters too. See [what stays of an earlier bug](bug-402-hetjob-loses-its-place.md).
