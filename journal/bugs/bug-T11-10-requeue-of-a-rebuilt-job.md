# Bug T11-10: a requeue failed a rebuilt job

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** `tutti requeue` said that a job with a range of nodes would run again, stopped it, and failed it.

**Cause.** The parent's restore had lost its submission, and a requeue did not ask about that.

**Fix.** It is refused, and the job runs on.

**Test.** `TestARebuiltWorkflowThatCannotStartAgainIsNotRequeued`.
