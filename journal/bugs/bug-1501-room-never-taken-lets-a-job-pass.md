# Submitting a workflow that could not start let a lower job delay a higher one

**Found by** a tester, which is a model, on real processes, with a checker of reserved starts. It takes no fault, and the last release has it too.

**How it showed.** A wide job was reserved an hour ahead, and a long narrow one waited behind it beside idle nodes. A workflow came whose other cluster was full for 40 hours. The narrow job started at once, and the wide one lost eight hours.

**Cause.** For the few milliseconds in which the parent compared quotes, the workflow's part kept its own earliest start. That pushed the wide job back, and the same pass found a gap before it. The room went, and the start stayed.
The audit recomputes each sampled pass with that room in it, so it agreed.

**Fix.** If a pass had any room that is kept only until the parent decides, a second pass without it must have room for the start on the same nodes. [That took three more fixes](bug-1660-confirmation-starves-jobs.md). That room is a quoted or offered start, a move's claim, a tentative hold, a booking that is not yet accepted, and a part with no joint start yet.
The last two were not in our first version, which therefore changed nothing: a new part is reserved from now until it is told otherwise.

| Option | Why not |
| --- | --- |
| Start no backfill while the parent decides | Under a stream of workflows it always is |
| Have the jobs that are pushed back keep both starts, as behind a presumed part | Other workflows' quotes would lose that room twice, and it is bounded at 64 jobs |

The tester then showed the same through a promised workflow's claim on room for a move (1506), which the last release did not have. Its script passes with this fix.
It also showed it through the old room that a move keeps as a fallback (1509). That passed our first fix, and is now left out of the second pass too.

**Tests.** `TestRoomThatAWorkflowNeverTakesLetsNoLowerJobPass` and `TestTheRoomThatAWorkflowHasMovedFromLetsNoLowerJobPass`.

**Cost.** A second pass, only when the first has found starts. A job that fits only with that room waits until the parent has decided, or a workflow that has moved has started.
Over one simulated day of Harrowgate, on seed 1101, workflows waited 0.92 times as long as uncoupled before, 0.91 with this fix, and 0.91 with [the next](bug-1504-passing-joint-start.md) too. Basalt lost 0.43, 0.50 and 0.30 points of utilisation. Those are single runs.

**Since then.** The second pass has gone: see [undecided room](../undecided-room.md).
