# A promised workflow passes its owner's earlier jobs

**Found by** a developer, which is a model, in the simulator. Another showed it on real processes, where a job that waited 1,000 s for two busy nodes was put off by two hours. With `--fixed-start` it was not.

**How it showed.** A job was to begin in 2,000 s. Its owner's later workflow of two hours was promised a start behind it, and moved to the present at once. The job began 90 minutes late. The last release does the same.

**Cause.** A hold counts in full against its owner's queued jobs, and does so by ranking before them. It also looks for an earlier start at that rank, as the manual says.

**Open.** Two fixes were tried. Each fixed this bug's scenario, and let a lower job take a promised workflow's room.

1. A hold keeps its place by submit time among its owner's jobs. It then no longer counts against the earlier ones, and they count against it.
   With one of those due next month, a job of a user who had used more took the room that a cancel freed, and the workflow started 1,100 s late. That is [bug 861](bug-861-far-job-demotes-a-hold.md) again.
2. A hold keeps its rank, but looks for its move with its owner's earlier jobs laid at their earliest starts. Another user's job, which ranked between the two, took the room that it left.
   The workflow started 1,000 s later than before, and so did the job that it had stood back for.

The hold ranks before that other user's job, and by its cost puts that before its owner's. So no order keeps all three pairs. Two attempts to [count holds apart from their rank](bug-700-holds-not-counted.md) were worse than the bug too.
To allow a move only after some job has ended early would help only on a quiet cluster.

**Test.** `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierJob` is expected to fail.

**Settled.** A hold keeps the rank that it had while it waited. See [What a rank counts](../rank-and-usage-to-come.md).
