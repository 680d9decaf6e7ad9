# A busy node was put back while its cluster was stopped

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** With all replicas of the node's cluster dead, `restart --site` gave it back to its first cluster, which started a second job on it.

**Cause.** The check passed over a stopped cluster, since that is asked before a new agent starts. A node that is put back has an agent that is already running.

**Fix.** A node that goes to a running agent always needs its cluster's word that it is idle, drained and in no window.

**Test.** `TestANodeIsNotPutBackWhileItsClusterIsStopped`.
