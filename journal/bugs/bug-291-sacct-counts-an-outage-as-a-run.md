# `sacct` counted an outage as part of a requeued run

**Found by** a tester, which is a model, in reading new fixes. After `tutti down` and `up`, `sacct -D` billed the first run for the time between, and `-s R` said that it was running then.

**Cause.** Earlier runs are read from the job's history, and were taken to end at their requeue. That is when a scheduler heard of the end.

**Fix.** The requeue's event also says when the attempt stopped. Moving the event itself would have changed what a history means to other readers.

**Cost.** A field in the API and in rows. Runs that were requeued before the upgrade still end at their requeue.

**Test.** `TestSacctRemembersCPUsAndEarlierRuns`, which now also asks about the outage.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
