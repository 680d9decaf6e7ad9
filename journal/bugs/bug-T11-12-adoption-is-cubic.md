# Bug T11-12: the restore of a busy cluster hung each leader

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** 6,000 jobs had begun since the backup, on agents of 2,000 nodes. The queue could not be listed after 219 s.

**Cause.** Each adopted run had its agent's strays checked, and each of those checks walked all runs.

**Fix.** Runs are counted by job, and a new run kills only its own job's strays.

**Test.** `TestThousandsOfJobsAreAdoptedInSeconds`.
