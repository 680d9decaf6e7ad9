# A piece's wide node got only its narrow node's memory

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-884-memory-on-unlike-nodes.md) that caused it. A node of 30000M gave 4000M, and steps that had run were refused.

**Cause.** That fix asked by the node whenever the narrowest gained anything, whatever the others lost.

**Fix.** It does so only if the narrowest would otherwise have less than the piece asked for.

**Test.** `TestEachOfAJobsUnlikeNodesGivesItTheMemoryThatAllMay`.
