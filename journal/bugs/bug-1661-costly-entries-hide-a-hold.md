# A promised workflow no longer moved to idle nodes behind a queue of 600

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1502-hold-behind-much-work.md) that caused it. It was never released.

**Cause.** That fix planned 512 entries in full before it cut the plan short. With 40 kinds of node they took more than a slice, and a pass that goes on from a copy moves no hold. Before, the pass had cut early and reached it.

**Fix.** The bound is in work, and leaves most of the slice. The tester then showed the same for a hold with a priority, whose bound of 512 entries was older (1666). We gave that a quarter of a slice, and a further tester showed that this lost moves behind a queue of 80 (1732). It now has the whole slice, and a pass that uses that up is followed by one without the search.

**Tests.** `TestAHoldThatFitsNowIsFoundBehindEntriesThatAreCostlyToPlan` and `TestAnUrgentHoldIsLookedForWithAllOfASlice`.
