# Bug Q38: adding or moving replicas killed interactive jobs

**Found by** a model tester.

**How it showed.** After a cluster grew from one replica to three, a restart killed most of its `srun` sessions. Moving three replicas in turn killed all of them.

**Cause.** Both ends of a tether kept the list of replicas that they began with. The porter read new addresses, but had one dialer for each old one, and chose at random. So the ends waited at different boards until they gave up.

**Fix.** `tether.Replicas` gives a dialer for each of the five replicas that a group could have, and each looks its address up when it is called. Clients, agents, porters and replicas all use it.
A client whose stream has lost its replica also asks for the scheduler's status, since that is how it hears of a move. A dial gives up after 6 s, in case the old machine is silent.

**The same mistake elsewhere.** A bridge's follower passed a pilot's call to the address in its credential, and now uses the latest. A pilot could not reach [a leader that its ticket lacked](bug-T72-4-to-T72-10-restores-and-growth.md).

**Tests.** `TestAnInteractiveJobOutlivesTheOnlyReplicaThatItBeganWith` and `TestAnInteractiveJobFollowsEveryReplicaAsItMoves` fail without the fix.

**Cost.** At most one call a second from each client whose stream is apart. A porter that waits for its visitor reads its route up to five times in each pause.
