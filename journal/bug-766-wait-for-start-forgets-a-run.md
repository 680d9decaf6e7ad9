# `wait --for start` failed for a job that had run

**Found by** a tester, which is a model, on real processes. The job had been requeued, and then cancelled. The last release has it too.

**Cause.** The command looked only at the present attempt.

**Fix.** A start in the job's history counts.

**Test.** `TestWaitForAStartCountsAnEarlierAttempt`.
