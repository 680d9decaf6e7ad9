# `dead` for a removed node went to a cluster that had it earlier

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** A node moved, and was later removed with a job on it. `tutti dead` succeeded on its first cluster, and the job waited for its fence.

**Cause.** A removed node went to the first cluster, by name, that had ever had it.

**Fix.** It goes to the one that may have a job on it, or else a drain of it, or else an agent that owes word.

**Test.** `TestDeadFindsTheClusterThatHadARemovedNodeLast`.
