# F78: a job with a choice passed `max_job_limit`

**Found by.** A model tester, at 1eb30806.

**How it showed.** A piece with a range of nodes or an alternative was taken with a limit of its own over the cap.

**Cause.** The cap read the job's limit, which is its longest piece's only when there is no choice.

**Fix.** It reads the longest limit of any option. A host's check of guests shares the function.

**Test.** `TestACappedJobSaysSoAndStartsWhenItsOwnerHasRoom`.
