# Bug R1: `release --restored` ran a workflow again whose work had exited with 0

**Found by** the explorer.

**How it showed.** Seed 18025462413393985. Its services lost their leases as its work ended, while the parent was lost.

**Cause.** Such an end is held for its owner. But a restore's hold was taken to cover it, and that is released in bulk.

**Fix.** The job is set apart from the others. The first try did nothing, since the loss had been dropped as one that no longer mattered.

**Test.** `TestARestoredWorkflowWhoseWorkExitedWithZeroIsSetApart`.
