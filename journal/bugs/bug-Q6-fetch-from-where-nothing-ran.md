# Q6: `fetch` brought old files from a cluster where the job never ran

**Found by** a model tester.

**How it showed.** A workflow ran on one alternative, was requeued, was promised the other, and was cancelled. `tutti fetch` copied from the second. Separately, `tutti settle` after a restore put old results over newer files, or failed the job if its scratch folder had gone.

**Cause.** Results came from the latest choice, and a choice changes with every promise. A settlement began the same copy as any end.

**Fix.** Each piece's [last run is saved](../a-jobs-two-ends.md), and a piece that never ran has no results. A settlement still copies, since the results may never have come, but a copy now replaces nothing that has changed at home. Results that are no longer at the cluster do not undo it, and its reason says so.

**What failed.** The report proposed that a settlement copy nothing. Then `settle --as completed` would start dependents without results that had never come.

**Test.** `TestResultsAreFetchedFromWhereTheJobRan`, `TestAJobThatNeverRanHasNothingToFetch`, `TestNothingIsFetchedFromAnAlternativeOnAGuess` and `TestASettlementAfterARestoreStandsThoughTheResultsHaveGone`.

**Cost.** A few bytes for each piece of a staged job. For a job that ran since a backup, or before the upgrade, the place is not known. If it has alternatives nothing is copied, and its reason tells its owner to look in their folders.
