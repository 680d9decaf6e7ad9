# A cancelled job still counted for `max_jobs`

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** At the limit, a user cancelled a job, waited for it, and submitted another. That was refused, though the listing was empty.

**Cause.** A cluster counted every job that it still had in memory. A finished one stays there while its script has its grace, or until its fence.

**Fix.** Those are counted apart, and left out. They cannot grow without bound, since each has nodes or had them when it was lost.

**Test.** `TestACancelledJobThatIsStillStoppingIsNotCountedForMaxJobs`.
