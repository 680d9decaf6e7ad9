# Under `MaxMemPerCPU`, a piece on unlike nodes had a third of the memory that it asked for

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-749-less-memory-than-asked.md) that left it.

**Cause.** Slurm takes one figure for each CPU of a job, and the one that fits a wide node with little memory starves a narrow one.

**Fix.** [If the piece needs it](bug-910-wide-node-gets-little-memory.md), such a job asks for memory by the node: the least that any of its nodes may give, which is no less than the piece asked for.

**Test.** `TestEachOfAJobsUnlikeNodesGivesItTheMemoryThatAllMay`.
