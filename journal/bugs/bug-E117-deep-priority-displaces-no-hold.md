# E117: a hold did not yield to a higher priority deep in the queue

**Found** by a model that read the manual. Behind 520 jobs for other nodes, a job of priority 5 waited ten hours for a workflow of priority 0.

**Cause.** Only the first 512 entries were tried against the holds, since starts wait for that trial. Surveys overlooked lower holds only as deep.

**Fix.** If a pass leaves any out, a second trial hears them all in the background, at most once a second. Surveys overlook lower holds at any depth. A verdict is dropped if its winner has changed or gone meanwhile.

One trial for all was weighed. A single hold of negative priority would then make every start wait for a plan of the whole queue.

**Cost.** Beyond the first 512, a hold yields up to 4 s and one plan later, and one that is armed in that time stays. The trial uses a background core while such a queue keeps changing.

**Test:** `TestAHoldYieldsToAHigherPriorityDeepInTheQueue`.
