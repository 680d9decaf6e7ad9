# Bug 5303: the explorer released a whole array, and blamed the product

**Found by** `tutti explore --seed 4788817341729211160`.

**How it showed.** "j3_0 completed twice".

**Cause.** The task had completed between the backup and the parent's loss, and was rightly held. The explorer then released it under its array's name, so the judge did not know that it had been asked to run again. The real command names each task.

**Fix.** The explorer does so too. The judge is unchanged.

**The seed still fails,** now on the audit's rule for dependencies. By its log, each predecessor had completed before its dependent began. The audit takes one that the restore holds, or that an admin has run again, as not having ended. We left that rule as it is.
