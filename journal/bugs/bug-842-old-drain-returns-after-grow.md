# A node that `grow` moved away and back got its old drain again

**Found by** a tester, which is a model, by reading. A developer, also a model, reproduced it on real processes.

**How it showed.** A node was drained, moved with `grow`, and later moved back. It was drained with the first move's reason, though the manual says that this drain ends with the move.

**Cause.** A cluster keeps a removed node's drain. `up` and `restart` clear it as they finish a move, but no command finishes one that is made by hand.

**Fix.** Before it saves a file that takes a node straight back from another cluster, `grow` has the node's first cluster forget that drain, and [take the present one](bug-912-drain-dropped-when-both-clusters-list-a-node.md). It cannot do so when the node leaves, because the drain
must then last until the replicas have restarted.

**Left.** A node that is in no cluster between two edits keeps its drain, as any removed node does. The roster does not say where it was last, and a drain for a real fault must not be lost.
That breaks no promise, since a drain is meant to last until an admin ends it, and `nodes` shows it.

**Cost.** Such a `grow` needs both clusters to answer.

**Test.** `TestADrainThatEndedWithAMoveDoesNotComeBack`. Its first form stopped all of a group's replicas and waited for each to recover alone, which none can.
