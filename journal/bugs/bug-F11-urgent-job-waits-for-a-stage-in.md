# F11: an urgent job waited for a preemptible job's stage-in

**Found by** a model tester.

**How it showed.** It was promised a start after the other's whole `prepare_limit` and limit.

**Cause.** Only runs were victims.

**Fix.** An ordinary job that stages in is one too. It goes back to the queue, and the loss counts towards the most that it can be preempted.

**What stays.** A workflow stages in under a promise, and no urgent job displaces one. That is the second half of E79.

**Test.** `TestAnUrgentJobPreemptsAStageIn`.
