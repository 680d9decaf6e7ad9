# A moved node still loses its drain or its window

**Found by** a tester, which is a model, on real processes, in reading [the first fix](bug-422-moved-node-ignores-upkeep.md). It takes a move in two restarts, a restart that is interrupted and run again, or `up --site` on a stopped site. The last release does the same.

**Cause.** The drains to carry are read from the listed nodes, which lack removed ones, and live only in that command's memory. `Nodes` could give removed nodes' drains, and `startMoved` could look at those and the windows.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
