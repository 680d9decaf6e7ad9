# A lower workflow's hold shut out a job whose start slipped

**Found by** a tester, which is a model, on real processes.

**How it showed.** A script took all of its grace at its limit. The job that was first in line missed its gap by milliseconds, and waited ten hours behind a later workflow. A waiting workflow that had been put off for a second
lost its place in the same way. The last release does the same.

**Cause.** A hold was promised the very instant at which the higher entry's reserved start would end, and a hold yields to no slip.

**Fix.** A quote's openings begin 4 s after the end of any reserved start, if they last that long. That is the margin by which a job may start late before a window.

**Test.** `TestAHoldLeavesAHigherJobsStartRoomToSlip`.

**Cost.** Such a T is up to 4 s later.

**What stays.** A start that slips by more, as behind a silent machine, still gives way to a promise. `TestKnownAJobThatSlipsBehindASilentMachineWaitsForALaterWorkflow` is expected to fail.
