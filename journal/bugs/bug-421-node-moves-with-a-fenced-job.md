# A node still moved to another cluster with a job on it

**Found by** a tester, which is a model, in reading [the first fix](bug-135-node-moved-between-clusters.md). It was shown on real processes.

**How it showed.** A node's agent was gone for longer than the node timeout, while its script lived on. The node was `drained`, as the manual asks, so `grow` moved it, and the new
cluster ran a second job there. `grow` also moved a plainly busy node if its cluster had no leader for a few seconds.

**Cause.** A run that is given up leaves the ledger, so its node was not busy. And no answer was read as no busy nodes.

**Fix.** A node is busy until the fence of any run that was given up on it. A move needs an answer from the old cluster.

We first meant to refuse whenever that cluster is silent. But a removed node stays in its roster for good, so every move of the past would then have blocked every later edit of a stopped
site. Only a node that arrives in this edit needs the answer.

**Tests.** `TestANodeIsBusyUntilTheFenceOfARunThatWasGivenUpOnIt` and `TestANodeMovesOnlyOnItsOldClustersWord`.

**Cost.** A drained node whose machine died with a job shows as `draining` for about 12 minutes, unless it is declared dead. `grow` moves no node of a stopped site.
