# `up` after an interrupted restart ran two jobs on a moved node

**Found by** a tester, which is a model, on real processes, and by us in reading the code. The last release does the same.

**How it showed.** A restart that moved a node stopped before the old cluster had the new file. `up` then started the node's new agent, and both clusters used the node.

**Cause.** `up` asked the old cluster only whether the node was busy.

**Fix.** The agent starts only once the old cluster lists the node as removed, which is part of [the rule for moves](bug-670-moved-node-still-loses-upkeep.md). Otherwise `up` says to run `restart`.

**Test.** `TestADrainFollowsAMoveThatWasCutShort`.
