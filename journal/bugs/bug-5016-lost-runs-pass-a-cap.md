# 5016: runs that a restored cluster has lost count against no cap

**Found by.** The explorer, in 2,000 seeds with caps.

**How it showed.** Seed 4643492690795701215: a user had 7 nodes, of which 4 ran jobs that were submitted after the backup.

**Cause.** Only read. Such a run keeps its nodes, but has no job, and so no account.

**Fix.** None yet.

**Test.** `TestKnownLostRunsCountAgainstNoCap` plays that seed, and is expected to fail.
