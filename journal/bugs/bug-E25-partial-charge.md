# Bug E25: a partial charge did not say so

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A new parent cancelled a workflow while one of its clusters was out of reach. The history showed a charge with nothing for that cluster.

**Cause.** The new leader had no report of the piece, which may have ended at any time.

**Fix.** The job's reason says that the charge is partial, and for which cluster it waits. That is derived from the row, so it goes when the cluster is heard. As for a silent machine, `usage` bills the rest in the period in which it is heard of, so bills add up.

**Test.** `TestAChargeThatLacksAnUnheardClusterSaysSo`.
