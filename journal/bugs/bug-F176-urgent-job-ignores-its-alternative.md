# F176: an urgent job stayed promised beside its idle alternative

**Found** by a model that tested the order and the appointments, on real processes. It waited five hours.

**Cause.** No urgent workflow could change clusters.

**Fix.** It can until it has had jobs preempted.

**Test:** `TestAnUrgentJobMovesToItsIdleAlternative`.
