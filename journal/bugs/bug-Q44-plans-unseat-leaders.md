# Q44: one user's `tutti plan` unseated a cluster's leaders

**Found** by a model tester, on 6,000 nodes with 40,000 jobs queued. One user ran 16 plans at once of a workflow with 64 combinations, and another missed 17 to 20 promised starts of 20.

**Cause.** The parent asks a cluster about each distinct part, up to 63 for one plan. For each, the child copied its queue and planned it on a goroutine of its own, which nothing bounded or cancelled. The loop then shared eight threads with a thousand of those.

**Fix.** A part that is only asked about reserves nothing, so one plan can answer any number of them. A child makes one such plan at a time, and whatever comes meanwhile shares the next. Asks that the parent has given up on are dropped.
An ordinary job does reserve, so its plan is its own, and waits for one of [the gateway's workers](../bounding-callers-work.md). Plans for bookings are made one at a time.

**A wrong start.** We first put ordinary jobs' plans in the same line. They could not share, so a burst of them would have kept every workflow's plan waiting.

**Result.** On two cores for all replicas, the tester's script had 773 plans answered in 20 s, no election, and no missed start.

**Tests:** `TestQuestionsThatComeDuringAPlanShareTheNext`, which also compares shared answers with single ones, `TestAQuestionWhoseAskerHasGoneGetsNoPlan` and `TestAPoolIsSharedBetweenUsers`.

**Cost.** A plan may wait for the one before it. An ordinary job's plan is refused as for overload if no worker is free within 2 s.
