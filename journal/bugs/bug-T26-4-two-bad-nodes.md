# T26-4: two bad nodes, or `--exclude`, turned shunning off (part of E18)

**Found by** a model tester.

**How it showed.** 76 of an array's 80 tasks failed. Before 2c09d699, 12 did, or 6 with one of the two nodes excluded.

**Cause.** That commit mended T22-1. It took a second machine's streak for bad inputs, and shunned nothing for a job with its own exclusions.

**Fix.** A script may shun as many machines as may be drained on suspicion, counted within their kind. A job adds those to its own exclusions, unless no node that suits it would be left in service.

**Cost.** Bad inputs on a full cluster's few free nodes look the same. Those nodes then take one of the array's tasks every 2 minutes, and may idle in between, until more come free. That is a delay, where the other reading lost the array.

**Test.** `TestAnArrayShunsTwoNodesOnWhichItsTasksFail` and `TestAScriptShunsAFewMachinesAndKeepsANode`.
