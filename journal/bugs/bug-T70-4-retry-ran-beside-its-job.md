# T70-4: the retry of a cancelled job ran beside it

**Found by** a model tester, in plain use: `tutti cancel`, `tutti wait`, `tutti retry`.

**How it showed.** The retry started at once, found no checkpoint, and completed. The old job then saved in its grace, over the retry's result.

**Cause.** A job may be retried once it is shown as finished, and a cancel shows that at once.

**Fix.** A retry waits as `afterany` does. The dependency is in its ticket and not in its spec.

**Not chosen.** Putting it in the spec would have changed what the retry's key stands for, so a repeated `retry` of a job from before the upgrade would have been refused. It would also
have added one dependency at each retry of a retry. Refusing the command until the job has ended would have broken scripts that work today.

**Test.** `TestTheRetryOfACancelledJobFindsWhatThatSavedInItsGrace`, for a job, an array and a workflow.

**What the first fix missed (T76-3).** A model tester cancelled the waiting retry and retried that, which then ran beside the first job. The retry of a retry that never began now names that
job in its spec. Both are finished and never change, so its key still stands for one spec.
