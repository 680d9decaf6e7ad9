# A workflow completed though its service had lost every node

**Found by** the explorer, with seed 1139162766850022.

**How it showed.** A service with `continue` lost all its nodes, and the work ended before that was known. The workflow completed. With the news in the other order, it was lost.

**Cause.** A service that had been told to stop could do without any node, even its last.

**Fix.** That is now so only with `replace`, as it is before the stop.

**Test.** `TestAServiceThatLosesAllItsNodesIsLostThoughTheWorkEndsBeforeThatIsKnown`.
