# Bug Q39: while the parent grew, the loss of its leader cut it off from every cluster

**Found by** a model tester.

**How it showed.** The parent's replicas had been restarted with a larger site file, and the clusters' had not. A new replica won an election, no cluster could talk to it, and a promised start was missed.

**Cause.** A replica had links, sessions and clock readings only for the replicas that its own file gave other groups. Our test found that a growing cluster loses its parent in the same way.

**Fix.** Every process leaves room for five replicas in each group that it talks to, as agents already did for their own. It learns their addresses as it learns of a move.

**A trap.** The clocks count a majority of each group's replicas. With room for five, a group of one would never have had one. So a replica that the file lacks counts only once it has answered.

**Test.** `TestANewReplicaLeadsBeforeOtherSchedulersHaveTheSiteFile` fails without the fix, for the parent and for a cluster.

**Cost.** Up to four more idle links for each other group. Greetings and detours to replicas that do not exist are dropped before they are encoded.
