# A lower workflow's hold shut out a job whose start slipped

**Found by** a tester, which is a model, on real processes.

**How it showed.** A script took all of its grace at its limit. The job that was first in line missed its gap by milliseconds, and waited ten hours behind a later workflow. A waiting workflow that had been put off for a second
lost its place in the same way. The last release does the same.

**Cause.** A hold was promised the very instant at which the higher entry's reserved start would end, and a hold yields to no slip.

**Fix.** A part's span is 2 s longer, at its head, wherever it is planned: in its reserved start, its openings, its quotes and its moves. Only its hold leaves those 2 s out. So a promise moves nothing later, and leaves
room for whatever is before it to slip. Bookings, and jobs that start at once or not at all, have no slack. A run that outstays its span is first expected to stay for 0.25 s more, not 1 s.

**Tests.** `TestAHoldLeavesAHigherJobsStartRoomToSlip`, `TestAHoldLeavesAHigherWorkflowsStartRoomToSlip` and `TestAStartThatSlipsByAMomentKeepsItsPlaceBeforeALaterWorkflow`.

**Cost.** A T that waits for nodes is 2 s later, and a workflow needs a gap that is 2 s longer. Over one simulated day of Harrowgate, on seeds 1101 and 1102, workflows waited 0.96 and 0.91 times as long as uncoupled before.
With this fix and that of [990](bug-990-early-end-on-several-machines.md) it was 0.90 and 0.89, and with those of 126, 901, 1005 and 1100 as well, 0.92 and 0.94. Those are single runs, so the differences may be noise.

**What failed.** We first began a quote's openings 4 s after the end of any reserved start. That slack was in quotes but not in the plan, so it
[cost a workflow its gap](bug-900-slack-costs-a-gap.md) and [shut other jobs out](bug-903-slacks-add-up.md).
A margin on every job's length would not help a start that slips at its begin time, or a workflow that is put off. To let a job run into a hold's last 2 s before T would break promise 2.

**What stays.** A start that slips by more, as behind a silent machine. The slip has no bound, and the job's limit and the hold's T are both fixed. So once it exceeds any slack, either the promise is taken back or the job waits,
and a promise yields only to a higher admin priority. The same holds for a job that comes later and fits before a hold with nothing to spare.
`TestKnownAJobThatSlipsBehindASilentMachineWaitsForALaterWorkflow` is expected to fail.

**Since then.** This is policy, with an ordinary test. We tried having the hold yield: see [undecided room](../undecided-room.md).
