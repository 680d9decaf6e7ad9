# `wait --for start` failed for a job that had run

**Found by** a tester, which is a model, on real processes. The job had been requeued, and then cancelled. The last release has it too.

**Cause.** The command looked only at the present attempt.

**Fix.** For a job that has finished, a start in its history counts. We first let it count for a requeued job too, which [was wrong](bug-870-wait-for-a-promise-ends-early.md).

**Test.** `TestWaitForAStartCountsAnEarlierAttempt`.
