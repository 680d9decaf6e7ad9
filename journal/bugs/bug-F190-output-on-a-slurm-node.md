# F190: tutti output said that a Slurm node lacked a file which it had

**Found by** a tester, which is a model. The file was in a folder that only the nodes have.

**Cause.** It was looked for on the bridge's machine, and the error named the node.

**Fix.** If that machine lacks it, the pilot serves it. Once the piece has ended its owner has no process on the node, and the command says that this is why it cannot be read. The bridge's machine still goes first, since a follower would lose a pilot at the piece's end.

**Tests.** `TestBridgeReadsOutputThatOnlyANodeHas`, on real Slurm.
