# `drain` and `resume` went to whichever of two clusters answered first

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-876-restart-brings-back-a-drain.md). The last release does the same.

**How it showed.** In the middle of a move, both clusters list a node. `resume` reached the old one, and a job of each then ran on it. A `drain` reached the old one too, and the new one started a job there.

**Cause.** The commands stopped looking as soon as one cluster had named the node.

**Fix.** They wait up to 2 s more for the others. A drain goes to all that list the node, and a resume is refused.

**Turned down.** Waiting for every cluster would let one's outage stop a drain on another. So a cluster that is silent for longer was passed over, which was [bug 1244](bug-1244-resume-while-one-cluster-stalls.md).

**Cost.** `drain`, `resume`, `dead` and `maintenance add` take 2 s longer while some other cluster is away.

**Test.** `TestADrainReachesEveryClusterThatListsANode`.
