# T37-8: after the parent's restore, a job ran on another cluster beside its own stage-in

**Found by.** A model tester, on the unchanged programs.

**How it showed.** A job with alternatives was staging in when the parent was lost. Once released, it completed on the other cluster, and the old stage-in's trap removed its result.

**Cause.** A workflow is marked as lingering when it leaves its current attempt. A restore voids that attempt in the rows, and the search then let go of what it found with no such mark.

**Fix.** The search marks the workflow if an attempt that it lets go of lingers, or has not ended and has a stage-in there. The cluster's report clears that, as for any other.

**Test.** `TestARestoredParentWaitsForTheStageInOfAnAttemptThatItHasVoided`.
