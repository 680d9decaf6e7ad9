# F6: A replacement staged in the wrong shard

**Found by** a model that tested the real programs.

**How it showed.** A job completed on shards 1, 2 and 2.

**Cause.** Each order numbered the nodes afresh, in the site's order.

**Fix.** Numbers are saved, a replacement takes the one that is vacant, and the run lists its nodes by them.

**Test.** `TestANodeThatReplacesOneLostInAStageInHasItsNumber`.
