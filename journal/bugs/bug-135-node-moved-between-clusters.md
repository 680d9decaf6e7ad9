# A node that moved to another cluster ran two jobs

**Found by** a model tester, on real processes and with no fault.

**How it showed.** One edit took a busy node out of a cluster and listed it in another. Its job went on, and the new cluster gave it a second.

**Cause.** Names are unique within a site file, but a removed node lives on in its cluster's roster, and clusters know nothing of each other's nodes.

**Fix.** A node that one cluster has removed and another has is a move, whether that took one edit or two. `restart` refuses it while the old cluster has a job
there. A job could still start before the old cluster has the new file, so the new agent is started last, once the old cluster says that the node is empty. `up` does
the same. Where the launcher does not start the agent, as with `grow` or a node that goes back to a running agent, the node must also be drained.

That left [two holes](bug-421-node-moves-with-a-fenced-job.md).

**Test.** `TestANodeMovesToAnotherClusterOnlyWhenItIsIdle`.

**Cost.** A busy node must finish its job before it moves.
