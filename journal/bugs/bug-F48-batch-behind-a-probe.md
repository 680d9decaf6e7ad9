# F48: a batch of ensembles with a remote dependency unseated the parent's leader

**Found** by a model that tested under stress, with 250 ensembles of 250 tasks that depended on a cluster's job.

**Cause.** A replica bounds the new calls that a batch takes. Those that had waited for a probe came back 256 at a time, whatever each of them made.

**Fix.** Submissions that were put off, for a probe or for a job number, take turns in one line. A batch serves them up to a weight, which counts their bytes and the jobs that they make.

**Test:** `TestSubmissionsThatAwaitAProbeComeBackInSlices`.
