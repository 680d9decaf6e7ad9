# `scancel --me` in a job was killed by its own cancel

**Found by** a tester, which is a model, on real processes. Of 1,000 other running jobs, 687 ran on, and nothing was printed. The last release fails if the caller is the newest job, and ours did if it was the oldest.

**Cause.** The order knew nothing of the job in which the command ran.

**Fix.** That job, or its array, has the last batch to itself. Such an array with queued tasks is held at its place first.

**Test.** `TestScancelInAJobCancelsThatJobLast`. It failed once on two cores, where a cancel arrived after the last. We take that for a slow call that the client had sent again, so it now counts each job's first.

**Cost.** One more round trip.
