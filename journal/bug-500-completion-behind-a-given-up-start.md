# A completed job ran again if its next start was given up, and had never happened

**Found by** a tester, which is a model, as a lead from reading, and shown by a developer, also a model, in the scheduler's own tests. It was not run on real processes.

**Cause.** Word that the first attempt had completed was thrown away once the second counted as a run. But a start that is given up counts only until its agent says that it never had the order.

**Fix.** The word is kept with the job, and weighed again whenever its count of restarts is put right.

**Test.** `TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStartThatWasGivenUp`.

**Cost.** A run's status stays in the job's row until it finishes.
