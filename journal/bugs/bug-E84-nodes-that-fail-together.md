# E84: replacements took 90 minutes when several nodes failed at once

**Found** by `benchmarks/outliving`, under pieces of 32 and 64 nodes.

**Cause.** Such pieces had one node kept idle for them, and four failed.

**Fix.** One is kept for each 8, up to four, and to 4% of the kind.

**Cost.** Up to three more nodes of a kind idle while such pieces run.
On seeds 5101 to 5105 of `narrow-wide-bursts`, 98.84% were busy before, and 98.56% after. No replacement was late in either, so only the test shows the gain.

**What stays.** More nodes can fail than any pool has. On a full cluster the next must then come from another user's running job, which Tutti never stops for that, or from a larger pool, which would strand more than the brief's 5%.

**Test:** `TestFourNodesOfANarrowPieceThatFailTogetherAreReplacedAtOnce`. `TestKnownNodesThatFailTogetherAreNotReplacedInTime` is expected to fail.
