# F177: an account's cap turned off fair-share

**Found** by a model that tested the order and the appointments, on real processes. One user's first job waited for all of another's.

**Cause.** A cap had one line, by priority and age.

**Fix.** Each owner has a line, and the lines take turns by usage, with what has been admitted so far.

**Still open.** Workflows that span clusters share one line by age. Usage differs by cluster, and [two orders would deadlock](../caps.md). The parent would have to give them one order and keep it up to date, which we did not try.

**Test:** `TestAnAccountsUsersShareItsCapFairly`. `TestKnownWorkflowsThatSpanClustersPassACapByAge` is expected to fail.
