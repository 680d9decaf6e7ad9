# T13-4: later jobs passed a new user's workflow under a cap

**Found** by a model that tested the fix of F177, on real processes. A heavy user's workflow was ahead of it.

**Cause.** The line of workflows that span clusters ranked by the usage of its first owner.

**Fix.** While it has several owners, nothing younger passes it.

**Test:** `TestAWorkflowUnderACapDoesNotInheritTheUsageOfAnEarlierOnesOwner`.
