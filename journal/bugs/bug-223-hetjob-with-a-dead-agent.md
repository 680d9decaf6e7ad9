# A completed hetjob ran again for another group's dead agent

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. Only the agent of the second group's one node was killed. The step and the script succeeded. Those fixes had caused it.

**Cause.** A silent agent's node is tried by the agent of its piece's first node, which here was the silent one. I had known of that gap, and left it so as not to give the endpoint's key to a stranger.

**Fix.** Any agent that is in touch may try it. It gets only the public half of the key, which is enough to see the node prove itself, and not to run anything there. That half is also all that is saved.

**Test.** `TestAHetjobsOtherPieceIsFoundAliveThoughItsFirstAgentIsGone`.

**Cost.** A new field, of 32 bytes for each agent in a roster. A node that has stood by since before the upgrade lacks it, and cannot be tried. If no other agent of that cluster is in touch, the node is still presumed dead, and the job runs again unless it is heard in time.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
