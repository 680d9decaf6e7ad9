# `tutti hold` started the jobs that it was told to hold

**Found by** a tester, which is a model, on real processes. Bob's later job was first by fair-share, and kept two idle nodes from Ann's. An admin held them all, Bob's went first, and two of Ann's started.

**Cause.** The queue's order was taken from priority and age, which is right only for one owner's jobs under one account, with no promises.

**Fix.** For any other set, the order is that of the reserved starts. A job that is kept from starting now by another's nodes is planned to start after that one.

**Test.** `TestHoldGoesByFairShareAndPromises`.

**Cost.** One more listing, with estimates, for such a set.

**What is left.** A job that fits two classes of node may be planned on the second before the job that keeps it off the first. `TestKnownAHoldOfSeveralJobsStartsOneThatFitsTwoKindsOfNode` is expected to fail.

**Since then.** A hold is now one call: see [whole changes](../whole-changes.md).
