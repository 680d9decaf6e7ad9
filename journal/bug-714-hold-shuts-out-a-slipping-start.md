# A lower workflow's hold shut out a job whose start slipped

**Found by** a tester, which is a model, on real processes.

**How it showed.** A script took all of its grace at its limit. The job that was first in line missed its gap by milliseconds, and waited ten hours behind a later workflow. A waiting workflow that had been put off for a second
lost its place in the same way. The last release does the same.

**Cause.** A hold was promised the very instant at which the higher entry's reserved start would end, and a hold yields to no slip.

**Open.** We began a quote's openings 4 s after the end of any reserved start, and undid that. The slack was in quotes but not in the plan, so it
[cost a workflow its gap](bug-900-slack-costs-a-gap.md) and [shut other jobs out](bug-903-slacks-add-up.md). Nor did it help a start that slips by more, as behind a silent machine.

**Left to try.** Reserve joint starts with their slack, and let the parent drop it where it would cost a gap.

**Tests.** `TestKnownAHoldShutsOutAHigherJobWhoseStartSlips` and `TestKnownAJobThatSlipsBehindASilentMachineWaitsForALaterWorkflow` are expected to fail.
