# Bug E8: a rebuilt workflow lost its `keep_waiting`

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A dependency that failed later cancelled it.

**Cause.** No cluster is told of the option.

**Fix.** Every rebuilt workflow keeps waiting, since a cancel cannot be undone and its owner can still ask for one.

**Test.** `TestARebuiltWorkflowKeepsWaitingIfItAskedTo`, which was an expected failure.
