# Refusals in bulk lacked the expired job

**Found by** a tester (a model), as a lead.

**How it showed.** `Change` and `SubmitBatch` gave `out_of_range` without the `Expired` detail that the API's page promises.

**Cause.** Their results copy only an error's code and words.

**Fix.** Both have a field for it, and the Go client passes it on.

**Test.** `TestJobsAreExportedAndExpireAndTheirBillsStay`.
