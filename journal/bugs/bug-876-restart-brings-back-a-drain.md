# `restart` drained a node whose move had been finished by hand

**Found by** a tester, which is a model, on real processes. It came from [our fix](bug-871-grow-puts-a-node-back-without-its-drain.md), so no release has it.

**How it showed.** `grow` put a node back, and the replicas were restarted by hand. A later `restart` drained the node with the move's old reason.

**Cause.** Only `up` and `restart` clear the agent's mark and the old cluster's drain.

**Fix.** `restart` carries a drain to a running agent's node only if its new cluster does not list it yet.

**Left.** If `down` and `up` come first, nothing tells a move that was finished by hand from one that was not. The drain then follows the node, which is the safe side, and `up` says so.
That breaks no promise, since the manual has a node's drain follow it, and the drain is shown.

**Test.** `TestARestartCarriesNoDrainOfAMoveThatIsOver`.
