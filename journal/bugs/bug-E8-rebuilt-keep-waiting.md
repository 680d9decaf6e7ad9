# Bug E8: a rebuilt workflow lost its `keep_waiting`

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A dependency that failed later cancelled it.

**Cause.** No cluster is told of the option.

**Fix.** A part's first task carries it. A first try had every rebuilt workflow keep waiting, which changed the specs of those that had not asked.

**Test.** `TestARebuiltWorkflowKeepsWaitingIfItAskedTo`, which was an expected failure, and `TestARebuiltWorkflowHasTheLimitsThatItRanWith`.
