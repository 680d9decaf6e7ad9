# T71-4: slow disks under one cluster's schedulers started the other side alone

**Found** by a model tester. With 0.7 s for each write on one cluster, a workflow that could start at once ran only on the other, and failed if it had `no_requeue`. From 1.5 s none started.

**Cause.** The parent gave go at any time up to 4 s after T, which is when the agents' windows close. But the go is saved by the parent and then by each child before an agent hears it. A quick cluster got it in time, and a slow one did not.
A start at once was the most exposed, since its arming begins at T and not 2 s before.

**Fix.** Each scheduler tells the others in its sessions how long a save takes: twice the longest of its present write and its last two within 8 s. The parent gives go only while its own time and the slowest cluster's still fit in the window.
Otherwise the attempt is given up, and nothing has started. Where saves take over half a second, a start at once is put 2 s ahead, so that it is armed like any other.

**Not chosen.** A child could pass on the go before it has saved it. But its successor would then take a running piece for one that never had go.
A child could refuse to be ready late, but it cannot know how late its partners will be.

**Two mistakes.** At first those times never aged. A second reader saw that one stall on an idle parent could then cost a start an hour later, and a model tester showed it (T81-1). A parent that holds back a go now also writes, to see whether it still must. `TestASlowSaveIsForgotten` covers the ageing.
`TestAStallThatHasPassedCostsNoStart` shows that T is kept, but it passed on the faulty code too, since the simulated parent writes often enough by itself. So only the tester's script has shown that bug, and no test needs the extra write.
The first estimate was the longest of three commits. A sweep of 144 cases showed that three quick ones can come just before one that waits for a write, and that one write's batches commit separately. The test's odd values are from that sweep.

**Test:** `TestSlowDisksNeverStartOneSideAlone` tries writes of 0.3 to 1.3 s on a cluster, the parent or both. Without the fix, at least ten of its cases fail.

**Still open.** From about 0.8 s a write on a cluster, its workflows are promised and given up again until the disks are faster. The order to arm waits for a save, and so counts toward the round trip by which an agent's window is placed, which may be 1.2 s at most.
Repeating that order with no wait for the disk should reach about 1.3 s. Beyond that, arming must begin earlier than 2 s before T. `TestKnownNoWorkflowStartsOnAClusterWhoseWritesAreSlow` shows it.
A partner's cluster does not say how long its saves take.

**Cost.** A start that is already late is given up, where it might just have been made, if a save has lately taken over a quarter of a second.
