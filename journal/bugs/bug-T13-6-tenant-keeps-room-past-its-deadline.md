# T13-6: a reservation's job keeps room past its own deadline

**Found** by a model that tested the fix of F164, on real processes. A younger one waited beside idle nodes.

**Cause.** Its reserved start is reckoned from running jobs' limits.

**We think that it is no bug.** If the running job ends early, the older one meets its deadline, but only if the younger has waited. The two cases look the same until then, and any other job with a deadline keeps its reserved start too.
