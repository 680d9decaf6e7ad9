# T1-6: more time for a running job cut the limit of its alternative

**Found by** a model tester.

**How it showed.** A limit went from 6 s to 8 s. After a requeue the job timed out on an alternative that had had 60 s.

**Cause.** More time was saved as a new limit for every option, like a change to a job that waits.

**Fix.** It is saved as a least limit, which leaves longer ones alone.

**Test.** `TestMoreTimeCutsNoLongerLimitOfAnAlternative`.
