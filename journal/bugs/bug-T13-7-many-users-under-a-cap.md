# T13-7: hundreds of users under one cap unseated each leader

**Found** by a model that tested the fix of F177, on real processes. One array of 40 took a second among 220 users.

**Cause.** Each task had the cap reviewed, and each seat of a review looked at every owner's line.

**Fix.** The lines are in a heap. A batch spends 10 ms on reviews for its arrivals, and the rest share the one before its pass. A first hold that would need another is refused, and asked for again.

**Cost.** The answer to a submission late in such a batch may name the cap, though the job is admitted a moment later.

**Test:** `TestABatchReviewsACapForOnlySomeOfItsArrivals`.
