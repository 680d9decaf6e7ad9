# A replica that ran out of descriptors panicked

**Found by** a model tester, who held users' connections open against a limit of 128.

**How it showed.** The store failed to open a file, and the process died in one of three places in Pebble's clean-up. No data was lost.

**Cause.** Connections could take every descriptor. The fuse hides failed writes from Pebble, but cannot stand in for a file that must be read.

**Fix.** The kernel gives the lowest free number, so the listener closes any connection that lands in the top quarter of the limit, or its top 1,280. It closes the
oldest mute connection with it, so idle sockets cannot shut everybody out. Nothing is counted, so nothing can be miscounted.

**Test.** `TestConnectionsLeaveAReplicaDescriptorsForItsStore`.

**Cost.** That many fewer connections at a given limit.
