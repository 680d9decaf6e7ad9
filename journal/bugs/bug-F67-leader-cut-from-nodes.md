# F67: a bridge's leader that the nodes could not reach kept its place

**Found by** a tester, which is a model. Promised starts were lost, and running workflows killed.

**Cause.** Followers hung up on pilots.

**Fix.** A pilot that has found a replica out of reach asks the next to pass its connection on. That replica dials the leader as any pilot would, so it lends no rights. Tunnels take the same way.

**Cost.** One more hop for such a pilot, until its connection ends.

Handing the lead over was not built: a leader cannot tell a dead node from a cut, and two nodes may each be cut from another replica.

**Tests.** `TestBridgeStartsAPieceThoughItsLeaderIsCutOffFromTheNodes`, on real Slurm.
