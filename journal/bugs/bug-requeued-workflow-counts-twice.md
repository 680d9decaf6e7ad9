# A requeued workflow counted twice under its cap

**Found by** `tutti explore --seed 4573968372000503`. Its owner's other job waited through its grace.

**Cause.** Its runs were still busy when its part was queued again.

**Fix.** The part counts only for the nodes that it has given back.

**Test:** `TestARequeuedWorkflowCountsOnceUnderItsCapInItsGrace`.
