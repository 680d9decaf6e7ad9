# F130: a workflow that had just been given more time died in a short outage

**Found by.** A model tester, at 1eb30806.

**How it showed.** `tutti limit` returned, the parent was out for 80 s, and the workflow started from the top.

**Cause.** Leases stop growing at the limit. The command waited until each node had the new limit, and not until the leases had grown again.

**Fix.** It waits for both. At the usual beat that would take over 7 s, which is more than a request may wait, so those leases grow at each round trip. Each step is still 20 s, so the pieces still die together.

**Test.** `TestAWorkflowThatHasJustBeenGivenMoreTimeOutlastsAnOutage`.
