# `restart` dropped the drain of a node that went back, if its old cluster had stopped

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 912. The last release does the same.

**Cause.** A silent old cluster was read as one that no longer listed the node, so the move counted as over. `restart` then had it forget the drain.

**Fix.** Silence leaves a move unfinished, so that `restart` is refused. `up` carries the drain whenever it starts a replica of either cluster, since that gives it the new file.

**Cost.** After a move that was finished by hand in the same folder, such an `up` drains the node once more, and says so.

**Test.** `TestAMoveBackKeepsItsDrainThoughItsOldClusterHasStopped`.
