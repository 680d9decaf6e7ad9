# A `no_requeue` job that exited with 0 failed if another of its machines was only cut off

**Found by** a tester, which is a model, on real processes, in checking a record of requests. The last release lets it complete, so this was a regression.

**Cause.** Since a job that lost a node is no longer called completed, a silence past the node timeout is a loss. Other jobs are then held until there is word. This one is failed first, and a final state cannot be taken back.

**Fix.** It is held too, and fails where the others are released. Its owner may still release it, which runs it again.

**What stays.** If its script's own machine is silent too, no exit is known at the node timeout, and it fails then, as any `no_requeue` job that is given up does.

**Test.** `TestAWorkflowWithNoRequeueThatMayHaveCompletedWaitsForWordOfThat`, which was first an expected failure. An ordinary job is a case of `TestWorkThatExitsWithZeroWhileAnotherMachineIsCutOffWaitsForWordOfThat`.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
