# A node that moved to another cluster left its window and its drain behind

**Found by** a tester, which is a model, on real processes and with no fault. The last release does the same.

**How it showed.** The new cluster ran jobs on the node at once, while `tutti maintenance list` still showed its window.

**Cause.** Windows and drains are rows of the old cluster, and nothing looked at them in a move.

**Fix.** A node that a window names does not move, and the message says what to do. A window of the whole old cluster is about that cluster, so it holds nothing up. `restart` drains the node in its new
cluster before it starts the node's new agent, so there is no moment in which a job could start.

That left [holes](bug-670-moved-node-still-loses-upkeep.md).

**Test.** `TestAMovedNodeKeepsItsDrainAndLeavesNoWindowBehind`.
