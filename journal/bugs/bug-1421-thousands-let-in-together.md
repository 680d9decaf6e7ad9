# Thousands of workflows that are let in together start out of order

**Found by** a tester, which is a model, on real processes, on a crowded machine. The last release does the same.

**How it showed.** 3,000 waited for one job, with room for 2,000. Between 170 and 410 of the first 2,000 were passed. With 1,200 none was.

**Cause.** Only an array's tasks were paced. All the others asked at once, which took longer than a child keeps a quoted start. Some were then promised a start an hour on, and later ones took their nodes.

**Fix.** Separate workflows ask 256 at a time too, and the rest have their places in the queues meanwhile. A submission that someone waits for, a booking, a move and a
fall-back are not paced. There is a lane for each priority and set of clusters, and each may always have 16 rounds. So a workflow waits only for rounds
that need the very clusters that it needs, and no timer is called for. A closed link ends those rounds, and a new leader starts with no line.

**Tests.** `TestSeparateWorkflowsThatAreLetInTogetherAskInTurns`, and the two after it. They count rounds, since the simulator takes no time for them. On real processes 548 of 2,000 were passed,
and 339 of 4,000. With the fix none was, and the last started sooner.

**Cost.** A workflow may wait for a few seconds behind thousands of its priority on the same clusters, even another user's. It keeps its place.

**What stays.** Separate workflows with alternatives are not paced, because they would have no place meanwhile (`TestKnownSeparateWorkflowsWithAlternativesAllAskAtOnce` is expected to fail). Thousands that already wait, behind a job that ends early, are paced too, and fewer are passed:
0 to 9 of 2,000 where it was 261, and 50 of 4,000. In the one run that we traced, a cluster put those off, which leaves them reserved at the old joint start. That is the known issue of a stale joint start.

**Since then.** Workflows with alternatives are now paced too: see [whole changes](../whole-changes.md).
