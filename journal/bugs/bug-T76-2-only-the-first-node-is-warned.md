# T76-2: a piece that had waited was warned on its first node only

**Found by** a tester, which is a model.

**How it showed.** A piece of three nodes began after its warning had fallen due. Only the tasks on its first node got it.

**Cause.** [Q23's fix](bug-Q23-tasks-lose-their-grace.md) kept the warning only on the script's node. The others were never told of the cue.

**Fix.** If the script has a warning, its other nodes wait for the cue too.

**Test.** `TestEveryNodeOfAPieceThatWaitsKeepsItsWarningForTheCue`.

**What it costs, and what stays.** One message for each node of such a piece.
