# `restart` dropped the drain of a node that went back, if its new cluster had been started in between

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-876-restart-brings-back-a-drain.md) that brought it back. The last release has it too.

**Cause.** A move counted as over once the new cluster listed the node. After `grow` and `up`, both did.

**Fix.** It is over only when the old one no longer does.

**Test.** `TestADrainFollowsANodeThatBothClustersListMeanwhile`.

**What is left.** `up` [now carries the drain too](bug-1081-restart-drops-a-drain.md). Until one of the two has, the new cluster has the node with no drain, as in the last release. That is a moment if `up` starts its replicas. Part of `TestAMoveBackKeepsItsDrainThoughItsOldClusterHasStopped` shows it, and is expected to fail.
