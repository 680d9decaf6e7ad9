# A moved node still lost its drain or its window

**Found by** a tester, which is a model, on real processes, in reading [the first fix](bug-422-moved-node-ignores-upkeep.md). This covers 672 too. The last release does the same.

**How it showed.** The new cluster ran jobs on the node after a move in two restarts, a restart that was interrupted and run again, or `up --site` on a stopped site.

**Cause.** The drains to carry were read from the listed nodes, which lack removed ones, and lived only in that command's memory.

**Fix.** Whichever command first starts the node's new agent finishes the move, from saved facts alone. It waits until the old cluster lists the node as removed and idle, drains it in the
new one if the old one has kept a drain or a window of it, and has the old one forget the drain. An agent is new if it has no log, or has a file `arriving`, which is written before the site file. A node that goes back
to a running agent is drained there before anything restarts.

We found two more holes on the way. `up` after an interrupted restart started the new agent while the old cluster still used the node, and now refuses. And `up --site` saved the move of a node
on which a script had outlived its agent, and failed only 90 s later. It now looks for such scripts first.

| Option | Against it |
| --- | --- |
| Carry a kept drain at every `up` | A move that the last release finished long ago would drain its node again |
| Have `up --site` refuse a window | It learns of it only after saving the file, and a site that is down cannot remove one |
| Book the window in the new cluster | A window that spans both has the same name there, with other nodes |

**Cost.** A window that `up --site` finds becomes a drain, which an admin must end. So must the drain of a node that is put back. `Nodes` has a new field. On separate machines no command of ours starts the
agent, so a drain still ends with the move, as the manual says.

**Tests.** Those of `e2e/moves_test.go`.
