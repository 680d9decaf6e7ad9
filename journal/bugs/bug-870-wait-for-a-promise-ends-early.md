# `wait --for promise` exited with 0 for a requeued workflow that had none

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-766-wait-for-start-forgets-a-run.md) that caused it.

**Cause.** That fix returned at once for any job that had ever run. The bug needed only a different exit code for one that has finished.

**Fix.** The short cut is gone, so a requeued job is waited for as in the last release.

**Test.** `TestWaitForAStartCountsAnEarlierAttempt`. Its first form had pinned the short cut.
