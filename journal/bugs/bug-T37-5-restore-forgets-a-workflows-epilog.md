# T37-5 and 6700: after a cluster's restore, a workflow's dependents started during its epilog

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The epilog was copying out the results. The dependent started within a second of the restore, and found none.

**Cause.** A cluster tells the parent of an epilog through the workflow's hold, which a restore drops. The parent then waits only for the restore's fence, and that took no account of epilogs.

**Fix.** The fence stands while a workflow lingers and no hold says so. Other epilogs do not count, or a busy cluster would never lift it early.

**The same elsewhere (6700).** A developer then tried a cluster's own job that had run since the backup, and was cancelled after the restore. Its dependents did not wait for its epilog either, since its row said that it had never had nodes. It now lingers if an agent has told of that epilog, and the fence stands for one that is told of after the cancel.

**Cost.** The backup's scripts on that cluster wait for those epilogs too. Lifting the fence there while keeping it up for the parent would spare that, with a second fence to save and to report.

**Tests.** `TestAWorkflowsDependentWaitsForTheEpilogThatARestoreHasForgotten` and `TestTheDependentOfARestoredJobThatIsCancelledWaitsForTheEpilogOfItsLostRun`.
