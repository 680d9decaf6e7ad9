# A drain for a failed launch test did not end after its node had moved

**Found by** a developer, which is a model, by reading. It was shown in the fleet's tests, and not on real processes.

**How it showed.** A node that is drained because it cannot launch jobs takes that drain to its new cluster. There it stayed drained after its machine had mended, until a change of leader.

**Cause.** The test was repeated only after an agent's own report, or at a leader's start.

**Fix.** Any drain with that reason has the test repeated.

**Cost.** None.

**Test.** `TestAnUnfitDrainThatCameWithAMovedNodeEndsToo`.
