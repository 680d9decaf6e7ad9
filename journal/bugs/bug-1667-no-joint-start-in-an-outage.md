# A workflow for a cluster that is down lets a lower job delay one that avoids it

**Found by** a tester, which is a model, on real processes. It is open, and is what [the fix of 1663](bug-1504-passing-joint-start.md) leaves.

**Cause.** The new workflow has no joint start for 25 s, and its other cluster reserves it from now. That makes another workflow's joint start later for all that time, and a third cluster believes it after 2 s.

**No fix was tried.** Surveys could leave such a part out, but the workflows behind it would then be told starts that it is about to take, which is [an older bug](bug-1180-joint-start-not-known-yet.md). A survey would have to give openings both with and without it.

**Test.** `TestKnownAWorkflowForAClusterThatIsDownLetsALowerJobPass` is expected to fail.

**Since then.** Fixed. A part with no joint start reserves nothing in a survey: see [undecided room](../undecided-room.md).
