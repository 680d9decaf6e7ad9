# F177: an account's cap turned off fair-share

**Found** by a model that tested the order and the appointments, on real processes. One user's first job waited for all of another's.

**Cause.** A cap had one line, by priority and age.

**Fix.** Each owner has a line, and the lines take turns by usage, with what has been admitted so far.

**Workflows that span clusters** at first kept one line by age, since usage differs by cluster, and [two orders would deadlock](../caps.md).

| Cure | Verdict |
| --- | --- |
| The parent dates each by its owner's queued work | One order everywhere, but it ignores usage, so a heavy user's first passes a light user's second. Not built |
| The site's order of waiting workflows | Capped ones count for nothing in it. Not built |
| **Fair-share, until one has passed the cap and had no joint start for 5 s. Then age, for 10 minutes and until one is promised** | Chosen. Every cluster of a deadlock has such a workflow, and each return to fair-share follows progress |

**Cost.** Where clusters disagree, the cap idles for 5 s, and the older workflow goes first.

**Test:** `TestAnAccountsUsersShareItsCapFairly`, `TestTwoWorkflowsThatEachRankFirstUnderOneClustersCapBothStart`.
