# T29-8: one user's holds took all of a cluster's memory for jobs

**Found by.** A model tester, on a cluster whose replica had 200 MiB. It came with our fix of E37.

**How it showed.** Beside 1,642 holds with scripts of 60 kB, another user's small array was refused, and a workflow of higher priority waited on idle nodes.

**Cause.** Holds counted toward the whole, but toward no owner.

**Fix.** A user's holds may count for no more than is free. That does not stop one that is booked or has an admin priority.

**Not chosen.** Counting them with the user's ordinary jobs would let a full queue keep its owner's workflows from ever starting.

**Cost.** One user alone is promised half as many at once on such a cluster.

**Still open.** A quote knows nothing of scripts, so a workflow that waits for memory is told that its turn has come, or that others took its nodes.

**Tests.** `TestOneUsersHoldsLeaveMemoryForOthers`. `TestKnownAWorkflowIsNotToldThatItWaitsForMemory` is expected to fail.
