# `tutti output` missed a requeued job's file that is named after its node

**Found by.** A model tester.

**How it showed.** It said that the files were not found.

**Cause.** `%N` was left as it was.

**Fix.** The node comes from the job's history.

**Test.** `TestReportsOfAJobThatIsCancelledAfterRequeues`.
