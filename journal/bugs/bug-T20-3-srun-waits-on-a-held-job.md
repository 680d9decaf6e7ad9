# T20-3: `srun` waited for ever on a job that the site had held

**Found by** a model tester.

**How it showed.** An agent restarted as the job started. It was held in doubt, though the command had not begun.

**Cause.** The wait ended only with a start or an end.

**Fix.** `srun`, `salloc` and `tutti alloc` release such a job up to three times, and then give up with the reason. They give up at once if a service may have run.

**Test.** `TestSrunDoesNotWaitForEverOnAJobThatTheSiteHolds`.
