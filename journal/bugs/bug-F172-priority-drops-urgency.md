# F172: a new priority took away a job's urgency

**Found** by two models, in a review and on real processes. The job was then promised and displaced four times a second.

**Cause.** Only submission added the million. The chase had a cause of its own. A hold that has yet to evict lies over its victims, so a trial counted those nodes twice, and took the hold to be in a higher job's way.

**Fix.** A change adds the million too, as does the audit. A trial leaves out as much of such holds as victims make room for.

**Test:** `TestAnUrgentJobKeepsItsUrgencyWithANewPriority` and `TestAHigherJobLeavesAloneAnUrgentOneThatHasItsVictimsNodes`.
