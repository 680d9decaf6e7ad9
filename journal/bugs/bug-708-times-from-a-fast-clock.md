# Times that were saved under a fast clock stayed in the future

**Found by** a tester, which is a model, on real processes, as three finds: 708, 709 and 710.

**How it showed.** After a power cut one cluster was back first, with fast wall clocks, and worked for a while before the others put it right. A year's error made one node-second count as 5e15,
and put a user's first job behind her second. A job that had started meanwhile was planned, recorded and fenced as if it began in the future, so backfill delayed a higher job, and a rerun waited a day. The last release does the same.

**Cause.** Only a jump forward was allowed for.

**Fix.** A jump begins a new term, and the new leader re-dates what it loads. The fleet's record of hearing is at most 2.5 s old, so it shows how far back the clock went, and the times of ordinary jobs' runs since the last jump
move back by that. They come out late if at all, which is safe for a fence. Usage, submissions, absences and the loss of the parent that still lie ahead are dated now.

**Tests.** `TestUsageAndOrderOutliveAFastClock`, `TestARunFromAFastClockIsPlannedAndRecordedByTheTrueOne` and `TestARunFromAFastClockIsFencedByTheTrueOne`.

**Cost.** An optional field, and one look at every job after such a jump.

**Two more of the kind.** A job that ended meanwhile saved its owner's usage as decayed by the wrong clock, which wiped it. While the clock is a guess, the row now also keeps what it was before, and a leader that finds the row in
the future decays that part by the true time (`TestAJobThatEndsUnderAFastClockLeavesItsOwnersEarlierUsage`). And the parent re-dated nothing, so its workflows ranked after all that came later. It now dates the waiting ones
at the correction (`TestAWorkflowFromAFastParentKeepsItsPlace`). That costs another optional field.

**What stays.** Jobs that finished meanwhile keep the wrong times in the history. Each is still in one period, though a later one. Moving them would need a search of the archive, and would bill twice any that a report with no end had taken, so we did not build it. `TestKnownAJobThatEndsUnderAFastClockKeepsItsTimes` is expected to fail.

**Later.** A guess now needs [a kernel or an admin to vouch for it](../vouching-for-clocks.md).
