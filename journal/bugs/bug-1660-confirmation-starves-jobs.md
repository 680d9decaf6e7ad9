# Jobs never started on idle nodes while workflows kept coming

**Found by** a tester, which is a model, on real processes, as 1660, 1662, 1664 and 1665, in reading [the fix](bug-1501-room-never-taken-lets-a-job-pass.md) that caused them. None was released.

**How it showed.** With one new workflow a second, a job stayed queued beside hundreds of idle nodes, with its start shown as now. It started 2 s after the last workflow.

**Causes.** We had turned down a simpler fix because a stream of workflows would starve backfill, and then built the same fault twice.

1. The second pass had to choose the very same nodes. A job that spans two kinds takes all that is free of the first, so one node's difference between the passes failed it every time.
2. The second pass has one slice of work, and the first may have many. Not being reached counted as not fitting.

**Fix.** The second pass asks whether the first one's choice of nodes is free at the job's rank. A start that it has no time to reach stands.

The tester then showed that a wide job ahead, which spans two kinds, moves that difference onto every job behind it. So a job that both passes would start now, on different nodes, waits only for 2 s.
We turned down taking the nodes that are free in both plans, since a job that just fits would still never start.

A further tester showed that some job is then always awaiting confirmation, though never the same one, and [held back all behind it](bug-1710-confirmed-start-passes-another.md) (1731). That wait now has the same bound.

**Tests.** `TestAJobWaitsOnlySoLongBehindOneThatIsNeverConfirmed`, `TestAJobStartsThoughAQuoteChangesWhichNodesItTakes`, `TestAJobThatTwoPassesGiveDifferentNodesWaitsOnlySoLong` and `TestAJobTooDeepToConfirmStillStarts`.

**What stays.** So a job that deep still has the old bug, as may one that has waited those 2 s. That is less harm than never starting. `TestKnownAJobTooDeepToConfirmDelaysAHigherOne` is expected to fail.

**Since then.** The second pass has gone, and the deep job with it is fixed: see [undecided room](../undecided-room.md).
