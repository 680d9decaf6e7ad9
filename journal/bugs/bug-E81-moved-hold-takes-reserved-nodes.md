# E81: a hold that was moved took a waiting job's nodes

**Found** by a model that read [bug 780](bug-780-booking-fails-beside-idle-nodes.md). The ninth hold that a drain moved cost a job ten hours.

**Cause.** Only 8 moved holds chose again with regard to the queue. Those that evict, keep a fallback or were being moved by the parent never did, nor did those that made room for a hold which had lost a node.

**Fix.** All of them are listed, and choose again in as many batches as that takes. No job starts meanwhile, for up to 4 s.

**Still open.** A reservation's job keeps to that reservation's room, which is chosen without regard to the queue. A hold spares only the first 512 entries.

**Test:** `TestNoHoldThatADrainMovesTakesAWaitingJobsNode`.
`TestKnownAMovedHoldTakesTheNodeOfAJobDeepInTheQueue` is expected to fail.
