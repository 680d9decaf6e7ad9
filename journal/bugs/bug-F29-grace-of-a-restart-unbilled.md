# F29: only one node was charged for the grace of a restart

**Found by** a model tester.

**How it showed.** A job of three nodes took 8 s to save after `restart-piece`, and paid for 8 node-seconds.

**Cause.** A share that leaves its run is charged by itself, and those that stand by end at once.

**Fix.** The run adds up what its other nodes have paid since the stop, and tops that up to the script's grace, in whatever order the ends are heard.

**Test.** `TestAllNodesAreChargedForTheGraceOfARestart`.
