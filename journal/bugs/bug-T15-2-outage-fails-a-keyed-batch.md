# T15-2: another cluster's outage failed a keyed batch

**Found by.** A model tester.

**How it showed.** It made 2,000 jobs of 5,000 in its 10 s.

**Cause.** After F97's fix, each key waited 0.2 s for the dead scheduler.

**Fix.** A silent scheduler gets one question at a time, and the other keys go on. It must still answer if a try was bound for it.

**Cost.** With all schedulers up, F97's fix leaves a batch with its caller's own keys 3 to 7 times slower, as that tester measured on shared cores.

**Test.** `TestABatchDoesNotWaitForASilentSchedulerAtEachKey`.
