# 5017: a task that excludes nodes was passed by a later one

**Found by.** The explorer, in 2,000 seeds with caps.

**How it showed.** Seed 180429858118048780: task 0 started 6 s after task 1.

**Cause.** Only read. A job is padded once its excluded nodes have cost it a start, and for 10 s it then needs more than its siblings do.

**Fix.** None yet.

**Test.** None. Other changes have since made that seed pass, and a model tester saw the like once on the real programs.
