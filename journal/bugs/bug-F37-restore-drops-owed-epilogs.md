# F37: A restore dropped the epilogs that were owed

**Found by** a model that tested the real programs.

**How it showed.** After `down`, `restore` and `up`, the next job had an uncleaned node.

**Cause.** The debts were moved aside with the agents' folders.

**Fix.** The records of node programs pass to the new folders. They describe the machine, which a restore does not put back.

**Test.** `TestARestoreKeepsTheEpilogsThatAreOwed`.
