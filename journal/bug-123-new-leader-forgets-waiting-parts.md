# A new leader forgot the waiting workflows

**Found by** a tester (a model), on real processes.

**How it showed.** A cluster changed leader while the parent was away for 6 s, or booted 5 s before it. A lower job took a waiting workflow's nodes.

**Cause.** Waiting parts were not saved. A new leader waited 1.5 s to be told of them, where the old one would have kept them for 25 s.

**Fix.** A child saves the first 512 waiting parts that its surveys find, with their joint starts. A new leader queues them, and drops them as the old one would have.

**Test.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "a new leader while the parent is away".

**Cost.** A new table, and a write for each change to the joint start of such a part.

**What is left.** Parts beyond the first 512, and those that no survey has seen yet, still have only the 1.5 s. Waiting the whole 25 s would cover them, but would stop
every ordinary job of the cluster for want of the parent. Saving all would write a row for each of a million parts whenever their starts shift.
`TestKnownANewLeaderForgetsAWorkflowFarDownItsQueue` is expected to fail.
