# `resume` of a moving node passes over a cluster that stalls

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1080-drain-reaches-one-of-two-clusters.md). The last release does the same. It is open.

**Cause.** That fix waits 2 s for the clusters that have not named the node, and then takes silence for a no.

**Why it stays.** Waiting for all would let any cluster's outage stop every `resume`. The cluster that answers could say that another once had the node, and only that one would be waited for. That has not been tried.

**Test.** That of the known issue on a drain or resume in the middle of a move is expected to fail.
