# F135: a singleton did not wait for a namesake in its own batch

**Found by.** A model tester, at 1eb30806.

**How it showed.** In one `SubmitBatch`, a singleton ran beside an ordinary job with its name that came before it.

**Cause.** The client listed the clusters' namesakes for every spec before it sent any.

**Fix.** It sends what it has gathered before it lists for a singleton that has an unsent namesake.

**Test.** `TestASingletonWaitsForANamesakeInItsOwnBatch`.
