# `restart` dropped the drain of a node that went back, if its new cluster had been started in between

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-876-restart-brings-back-a-drain.md) that brought it back. The last release has it too.

**Cause.** A move counted as over once the new cluster listed the node. After `grow` and `up`, both did.

**Fix.** It is over only when the old one no longer does.

**Test.** `TestADrainFollowsANodeThatBothClustersListMeanwhile`.

`up` [carries the drain too](bug-1081-restart-drops-a-drain.md). That left the time from when the new cluster's replicas start until one of the two has carried it, in which a job could start on the node.

**Second fix.** `grow` itself gives the drain to the cluster that the node goes back to, which keeps it as for any removed node. So there is no such time
(`TestAMoveBackKeepsItsDrainThoughItsOldClusterHasStopped`).

**Cost.** A node that is put back by hand must now be resumed, and `grow` says so. Three tests took that drain to end by itself, and now resume the node before they look for an old drain.
