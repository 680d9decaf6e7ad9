# A later `restart` put a node back unchecked, and two jobs shared it

**Found by** a tester, which is a model, on real processes. This covers 875 too. The last release does the same. An earlier fix had stopped it, and [our next](bug-723-dead-machine-blocks-every-edit.md) brought it back.

**How it showed.** `grow`, or a restart that was interrupted, saved a file that put a node back. The node was resumed where it was, and took a job. The next `restart` gave it to its first cluster all the same.

**Cause.** The checks had been narrowed to the nodes that move in this edit, and the second command has no edit.

**Fix.** `restart` checks every node of a running agent that is marked as awaiting some: the old cluster must have it idle, and drained or removed. It asks again at its end, and leaves the mark if a job has come meanwhile.

**Test.** `TestARestartChecksAMoveBackThatWasSavedEarlier`.
