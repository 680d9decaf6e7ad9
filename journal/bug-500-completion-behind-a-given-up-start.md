# A completed job ran again if its next start was given up, and had never happened

**Found by** a tester, which is a model, as a lead from reading, and shown by a developer, also a model, in the scheduler's own tests.

**Cause.** Word that the first attempt had completed was thrown away once the second counted as a run. But a start that is given up counts only until its agent says that it never had the order.

**Fix.** The word is kept with the job, and weighed again whenever its count of restarts is put right.

**Test.** `TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStartThatWasGivenUp`.

**Cost.** A run's status stays in the job's row until it finishes.

**What is left.** A second tester, also a model, ran this on real processes. It holds while no node is free. Otherwise a third attempt starts before the second's agent is heard, since nothing keeps the job back. The schedulers cannot yet tell
that from a second attempt that ran and spoilt the work. `TestAJobThatIsKnownToHaveCompletedWaitsForWordOfAStartThatWasGivenUp` is expected to fail.
