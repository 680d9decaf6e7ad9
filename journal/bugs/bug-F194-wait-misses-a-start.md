# F194: `wait --for start` missed a run that was requeued

**Found by.** A model tester, at 1eb30806.

**How it showed.** It waited on for a held job that had run.

**Cause.** It read only the present state.

**Fix.** It reads the history too. `--for promise` still waits for the next promise, which an older test caught me changing.

**Test.** `TestAWaitForAStartCountsARunThatWasRequeued`.
