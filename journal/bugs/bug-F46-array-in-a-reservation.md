# F46: an array in a large reservation unseated the cluster's leaders

**Found** by a model that tested under stress, with 20,000 tasks on 5,000 reserved nodes.

**Cause.** Each hold had every tenant counted and the idle room laid afresh, and one message brings 256 holds. So did each hold beside the reservation.

**Fix.** The holds of a batch share one count, in `planner/batch.go`. Each new tenant is taken from the shared room, and any other change drops that.

Whatever else is costly meets one rule. After four holds and 40 ms, a batch places, clears, arms or moves no more. The rest wait for the next, or are refused and asked for again.
Each of those four has a time of its own, and only a hold that evicts, or is beside a reservation, is refused for it. A booking never is.

**A first try** stopped there. The leader stayed, but each hold that was armed or cleared still lifted all the idle room. Batches took a quarter of a second, gos came late, and another user missed 12 of 50 starts.
Those steps now lift it only if the plan is short without it.

**At ten times the size** each batch still counted all tenants, and another user missed 12 of 50 starts. The planner now keeps a line of what each reservation's tenants have, which
follows their holds and runs. The idle room is found again only when that changes, and only its difference is laid.

**Tests:** `TestTheHoldsOfABatchShareOneCountOfTheTenants`, `TestALongBatchRefusesHoldsThatTheNextTakes` and `TestABatchDoesNotDescribeAgainTheVictimsThatHaveNotChanged`.
