# E80: a window dropped a promise that two chains of moves would keep

**Found** by models, as the rest of [bug 39](bug-039-promises-that-could-be-kept.md).

**Cause.** The search followed one chain, in which each hold took the nodes of one other.

**Fix.** A last search lays the hold over the others. Where a kind is overbooked, some hold there must take fewer of its nodes in any layout that works, and each is tried in turn. So it is exact, within its 4,096 steps.
The greedy searches still go first, since this one moves a node at a time.

**What stays.** The question is [NP-complete](../order-that-cannot-be-kept.md#a-promise-that-another-layout-would-keep), so any bound misses some layout.

**Test:** `TestAWindowDropsNoHoldThatSeveralChainsOfMovesKeep`.
`TestKnownADrainDropsAHoldThatHundredsOfMovesWouldKeep` is expected to fail.
