# Many windows slow the plan, and windows idle nodes after a boot

**Found by** a model, when windows were written.

**Many windows.** Two simulated days with 40 staggered windows did not finish in five times the usual time. Each window adds a lot, and each search looks at every lot. On real processes a promise took 19 ms
in place of 9. Passes run in slices, so this costs time and gives no wrong answer. We did not make it faster, or measure it again. The one unbounded step that more lots fed is
[now bounded](bug-057-many-pieces-on-many-kinds.md).

**After a boot.** If all of a cluster's replicas boot while the parent is away, nodes with any window take no job until the parent's time is heard. The cluster's own time is then a guess from wall clocks, which
may be wrong by any amount, so it cannot know that the window has not begun. Trusting the guess once put jobs on closed nodes. There is no third choice, and an admin can remove the window.

**Test.** `TestKnownNodesWithADistantWindowIdleAfterABootWithoutTheParent` is expected to fail.
