# T15-6: two batches with the same keys turned each other back

**Found by.** A model tester, with 1,000 keys sent at once to two clusters.

**Cause.** Looking for a key turns back a rival's try. A batch got in only if its rival paused for as long as it took to look for all 1,000, and the random pauses grew to many seconds.

**Fix.** Keys that have been turned back go on 64 at a time. The tester's three rounds then took 2 to 6 s on four busy cores.

**Test.** `TestABatchGetsInDuringItsRivalsShortPauses`.
