# A workflow that was promised with no slack no longer fitted its own gap

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-714-hold-shuts-out-a-slipping-start.md). No release has it.

**How it showed.** Three workflows were let in together and promised end to end. The middle one lost its hold to a drain of a second, and then waited ten hours for the last.

**Cause.** A child wanted 2 s of slack before every start. But the parent left none when it took out of a quote the holds that had been sent since. Nor had earlier releases, so their promises met the same fate after an upgrade.

**Fix.** The parent tells a child each part's slack, and leaves as much itself. A workflow that was submitted before the upgrade has none, so it is planned as it was promised.

**Tests.** `TestAWorkflowOfABurstThatLosesItsHoldFitsItsGapAgain` and `TestAWorkflowFromAnEarlierReleaseNeedsNoSlack`.

**Cost.** One optional field in a submission's row, and one in a part. A start that slips is not kept clear of a workflow from before the upgrade.

**Not taken.** To drop the slack of any part that has lost a hold would promise it again 2 s sooner, against the entry before it.
