# 5204: a job's replacements drained a whole cluster

**Found by** a model tester, as a lead.

**How it showed.** A prolog that failed only for them took out 15 nodes of 16.

**Cause.** Its user had passed prologs, so nobody was blamed.

**Fix.** A run has a tally of its own, with the same threshold. Past that, the nodes are let off and it tries every 10 s. It is not stopped, since the fault may pass.

**Test.** `TestAJobWhoseReplacementsFailTheirPrologsDoesNotTakeOutTheCluster`.
