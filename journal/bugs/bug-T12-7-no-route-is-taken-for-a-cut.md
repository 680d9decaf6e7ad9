# T12-7: a route that never existed is taken for a cut

**Found by** a model tester.

**How it showed.** Two of a job's other nodes never had a route to each other. Its script exited with 3 by itself, and the job was held instead of failed.

**Cause.** Since the fix of [E11](bug-E11-failure-in-a-cut.md), the nodes try each other after a failure. `cutAmong` does not know which could do so at the start.

**Fix.** The script's watchdog has each node try its routes at the start, and after each change of nodes. Only one that has answered can be cut.

**Cost.** A cut between two such nodes that lasts from the start until the failure now looks like no route, and the job fails. The script's own node must still reach all the others, since no step could run otherwise.

**Test.** `TestANodeTellsACutFromARouteThatItNeverHad`, `TestARollCallFindsACutBetweenTwoOtherNodes`.
