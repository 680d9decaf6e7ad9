# E30: caps, rights and quotas count a slice as a whole node

**Found** by a model, in the known issues. Charges count its portion.

**Cause.** Each slice is a node, and those three bound nodes.

**We think that it is no bug.** Nothing is lost, no answer is wrong, and no bound is passed. A machine in slices can run as many jobs as it has slices, so counting portions would let a user past the number of nodes that an admin gave.

**Test:** `TestKnownACapCountsASliceAsAWholeNode` is expected to fail.
