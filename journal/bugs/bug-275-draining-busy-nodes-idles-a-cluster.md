# Draining busy nodes idled another cluster

**Found by** a tester (a model), on real processes. It came with [the fix for absent parts](bug-125-part-wholly-on-absent-nodes.md).

**How it showed.** An admin drained nodes that were busy for days. A job of 10 minutes then waited on another cluster, which was empty, for a workflow that was 96 h from its start.

**Cause.** A drained node leaves the plan at once, with its run, and is then absent. Absent nodes were lent as if they could be free in a second. So the workflow's joint start became now.
The mistake was older, but had mattered only where the other nodes that an entry needed were free.

**Fix.** An absent node is lent from the end of its run. An entry tries the absent nodes that are free now, then those after up to seven ends of runs, then all, and keeps the best start.
Nodes that were drained too long ago to be absent are left out, or they would hide idle ones that have just left.

**Tests.** `TestDrainingBusyNodesIdlesNoOtherCluster`, `TestAnAbsentNodeCountsFromTheEndOfItsJob`, and the seeded `TestStartsFollowPrioritiesThroughEarlyEndsDrainsAndRanges`, which
probes for idle nodes during a drain. Without the fix, 41 of 200 seeds failed that probe. `TestAnOldDrainOfBusyNodesLeavesIdleOnesAbsent` guards the last rule.

**Cost.** While busy nodes are absent, an entry's search for a loan takes up to nine times as long. The time of a drain is not saved. A leader that inherits an absence
takes every draining node to be part of it, until it ends.
