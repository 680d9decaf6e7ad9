# A workflow was `running` while its second Slurm node was silent

**Found by** a tester, which was a model, on real Slurm. A minute after the node had dropped off the network, nothing showed it.

**Cause.** After the start, guards spoke only to confirm a lease, and the bridge went by the pilot's calls alone.

**Fix.** Each guard shows every second that it is alive. The pilot names the node that has been silent for longest, so the workflow is `unknown` after 5 s, and is given up after `node_timeout`. Two
things could have gone wrong with that. A guard that is cut off would in time block on its own output and miss its deadline, so it writes through a queue that drops lines. And a pilot that was paused would find every node
silent, so it first reads what they said.

**Cost.** A line a second from each node, over `srun`'s own streams. They are counted off the pilot's loop.

**Tests.** `TestSilentSecondNodeMakesAPieceUnknown`, and on real Slurm `TestBridgeStopsAScriptWhoseGuardHasLostItsLease`.
