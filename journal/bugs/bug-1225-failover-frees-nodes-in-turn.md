# A failover freed a stopping run's nodes in turn

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** A workflow was cancelled, and its cluster's leader killed while one task took its grace. A narrow job took the other nodes, and a wide one of a higher priority waited an hour.

**Cause.** A run's nodes wait for each other unless a machine is silent, and that went by what users are shown. A new leader shows a silence until its agents have reported, and for 10 s more if the run is stopping.

**Fix.** They stop waiting only for a silence that lasts, and not for agents that a new leader still awaits. Those get 3 s more.

**Test.** `TestTheNodesOfAStoppingRunWaitForEachOtherThroughAFailover`.

**Cost.** Around a failover, nodes may wait 9 s for each other, not 6.
