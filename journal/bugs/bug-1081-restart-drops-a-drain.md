# `restart` dropped the drain of a node that went back, if its old cluster had stopped

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 912. The last release does the same.

**Cause.** A silent old cluster was read as one that no longer listed the node, so the move counted as over. `restart` then had it forget the drain.

**Fix.** Silence leaves a move unfinished, so that `restart` is refused. `up` carries the drain if it starts a replica of the new cluster, and that did not list the node before.

**What failed** (1240). At first `up` carried it whenever it started a replica of either cluster. A second tester showed that any later crash then brought back the drain of a move that had been finished by hand.
`TestUpCarriesNoDrainOfAMoveThatIsOver` shows that.

**Cost.** After a move that was finished by hand in the same folder, an `up` that finds the new cluster wholly down drains the node once more, and says so.

**Test.** `TestAMoveBackKeepsItsDrainThoughItsOldClusterHasStopped`.
