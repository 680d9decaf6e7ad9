# N8: a cluster's leader panicked as it aborted a hold

**Found** once by a model that tested under load, with caps on users. The stack ended in `fairshare`, which was asked to remove an item from an empty queue.

**Cause.** A dry ask, which only wants an estimate, gets an entry of its own, and that leaves the queue with the answer. An ask about a part that waited behind a cap used the part itself, since it would be answered at once.
But the caps were brought up to date between that choice and the answer. If the cap had just lifted, the real part went on as the dry one, and left the queue while the planner still listed it.

**Fix.** The caps are brought up to date first, and a dry ask about a waiting part never goes further than its answer.

**A wrong guess** was that two attempts had holds on one part. A fallback did allow that, though no parent was seen to ask for it. It is refused now.

**Tests:** `TestADryAskLeavesInTheQueueAPartWhoseCapHasJustLifted`, which had the same stack, and `TestOnlyOneAttemptAtATimeFallsBack`.
