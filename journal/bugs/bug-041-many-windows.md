# Many windows slow the plan, and windows idle nodes after a boot

**Found by** a model, when windows were written.

**Many windows.** Two simulated days with 40 staggered windows did not finish in five times the usual time. Each window adds a lot, and each search looks at every lot. On real processes a promise took 19 ms
in place of 9. Passes run in slices, so this costs time and gives no wrong answer. We did not make it faster, or measure it again. The one unbounded step that more lots fed is
[now bounded](bug-057-many-pieces-on-many-kinds.md).

**After a boot.** If all of a cluster's replicas booted while the parent was away, nodes with any window took no job until the parent's time was heard. The cluster's own time is then a guess from wall clocks, which
may be wrong by any amount, so it could not know that the window had not begun. Trusting the guess once put jobs on closed nodes.

**Fix.** We had written that there was no third choice, and there was. While it has windows, a cluster saves each minute what eight agents' monotonic clocks read. If one of those is still running after the boot, it
bounds the error of the guess, and each window is widened by that, 5 s and a thousandth of the time that has passed. `TestAnAgentThatHasNotBootedBoundsAGuessedTime` shows it. It costs an optional field and a write a minute.

**What stays.** If the agents have restarted too, only wall clocks have seen the outage. One of a minute and one of a month with clocks that stood still leave the same disks and clocks, and only in the second has the window begun.
`TestKnownNodesWithADistantWindowIdleAfterABootWithoutTheParent` is expected to fail.

**Later.** A guess now needs [a kernel or an admin to vouch for it](../vouching-for-clocks.md).
