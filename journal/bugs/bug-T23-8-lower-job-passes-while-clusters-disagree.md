# T23-8: a lower job took the nodes while clusters disagreed under a cap

**Found by.** A model tester, who tried our fix of F177. It came with that.

**How it showed.** Two workflows of priority 5 were put back 20 hours.

**Cause.** For those seconds neither had a joint start, so neither kept nodes.

**Fix.** A part that has passed by fair-share keeps its nodes until that is settled.

**Test.** `TestNoLowerJobTakesTheNodesWhileClustersDisagreeUnderACap`.

**What failed.** At first it gave them up as its own cluster turned to the order by age. The test passed, and the tester's script did not, since the other cluster turned a moment later.
