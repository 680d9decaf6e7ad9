# After a stall, `scancel` ran the dependents that it was cancelling

**Found by** a tester, which is a model, on real processes. A cluster was paused for 6 s. Four named `afterany` dependents ran, and the command exited with 0.

**Cause.** The questions for the order had 3 s in all, and the cancellations 8 s. Jobs that were not heard of in time went in one batch.

**Fix.** Each question has the patience of the change itself. If a scheduler gives no answer, its jobs are left as they are, and the command names them and fails.

**Test.** `TestHoldChangesNothingBeforeItKnowsTheOrder`.

**Cost.** A named job on a silent scheduler may wait for any of the others, so it now delays them by the whole timeout, not by 3 s. With `--timeout 0` that is until it answers.

**What is left.** If that scheduler never answers, the others' jobs are changed all the same, and a named job of its own that waited for one may start when it returns. The command has then failed, and named that job.
Changing nothing would let one cluster's outage stop every cancellation that names it. The failure is a true answer, so this is not a known issue.

**Since then.** A cancel now ends nothing while one of its schedulers is silent: see [whole changes](../whole-changes.md).
