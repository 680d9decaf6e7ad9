# F133: `scancel` of a list with pieces started queued jobs that it named

**Found by.** A model tester, at 1eb30806.

**How it showed.** They ran on the pieces' nodes.

**Cause.** The pieces were ended first.

**Fix.** They go last, and not at all if a silent scheduler has kept the whole jobs from ending.

**Test.** `TestScancelEndsPiecesAfterQueuedJobs`.
