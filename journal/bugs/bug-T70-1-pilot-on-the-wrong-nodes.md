# T70-1: a queued pilot started its piece on whatever nodes it got

**Found by** a tester, which is a model.

**How it showed.** After its owner had moved the job to another partition, a piece ran with no nodes or host known. After an admin had added a node, one ran without the memory and the feature that it asked for.

**Cause.** A pilot names only the nodes that it must not have, and nothing checked those that it got.

**Fix.** It is at its gate only if all its nodes are known and suit the piece, and their number is right. Otherwise it is lost, and the next rules out the new node.

**Tests.** `TestAQueuedPilotHasItsTurnOnlyOnNodesThatSuitItsPiece`.

**Cost.** Such a pilot loses its place in the queue.
