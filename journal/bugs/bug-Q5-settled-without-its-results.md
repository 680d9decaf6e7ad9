# Q5: a settled job was completed with its results at neither end

**Found by** a model, in reading the earlier fixes for Q5.

**How it showed.** After a restore, a job that its owner settled as completed stayed so though the cluster no longer had its results, or nobody knew which alternative had run. Only its reason said so.
A job that was released after a restore, and whose inputs then failed, took home whatever its folder had.

**Cause.** The results may have come home before the restore, and the parent took "may have" for "have". A restore also counts an attempt that may have run, and any such attempt had its results copied.

**Fix.** The home's end reports whether it has each missing path, changed since the submission. Only then does the settlement stand. A job that ends while it still awaits its inputs copies nothing, unless it is being settled.

**Test.** `TestASettledJobFailsIfItsResultsAreAtNeitherEnd`, `TestAMissingResultIsAtHomeOnlyIfItCameSinceTheSubmission` and `TestAJobWhoseInputsFailAfterARestoreCopiesNoResults`.

**Cost.** A job with alternatives that was queued in the backup cannot be settled as completed, if it has a `stage_out`. Its owner must change its dependents with `tutti after`.
