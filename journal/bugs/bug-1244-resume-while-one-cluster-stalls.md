# `resume` of a moving node passed over a cluster that stalled

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1080-drain-reaches-one-of-two-clusters.md). The last release does the same.

**How it showed.** Both clusters listed the node, and the new one stalled for 4 s. `resume` reached the old one, and a job of each then ran on the node.

**Cause.** That fix waits 2 s for the clusters that have not named the node, and then took silence for a no.

**Fix.** A cluster says which others once had each of its nodes, which the roster records. If one of those is silent, `resume` is refused. `drain`, `dead` and `maintenance add` change the clusters that
answer, and then fail and name it. In a node's first move the old cluster knows nothing of the new one, but the new agent starts only once the old cluster has let go.

**Turned down.** Waiting for all would let any cluster's outage stop every `resume`.

**Test.** `TestNoCommandPassesOverASilentClusterThatMayListItsNode`, on real processes.

**Cost.** A node that has ever moved cannot be resumed by the command while a cluster that once had it is away, since nobody else can say that no move back has begun. `NodesResponse` has one more field.
