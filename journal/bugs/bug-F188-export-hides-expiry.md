# F188: `export` hid that jobs had expired

**Found by.** A model tester, at 1eb30806.

**How it showed.** Without `--since` it left them out and exited with 0.

**Cause.** It took a period with no start to mean whatever is left.

**Fix.** It exits with 7, as its help says.

**Test.** `TestJobsAreExportedAndExpireAndTheirBillsStay`.
