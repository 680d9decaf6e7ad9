# F45: singletons beside their owner's long queue unseated every leader of the parent

**Found** by a model that tested under stress, with 1,000 chains and 40,000 queued tasks.

**Cause.** Each search for a namesake walked all of the owner's workflows, and all arrays.

**Fix.** [The index of namesakes](bug-F44-cancelled-singletons.md) answers without a walk.

**Test:** `TestANamesakeIsFoundWithoutWalkingItsOwnersQueue`.
