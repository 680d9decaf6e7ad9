# `grow` trusted a drain that ends by itself

**Found by** a tester, which is a model, by reading. A developer, also a model, showed it on real processes.

**How it showed.** A node was drained only because it could not launch jobs, and `grow` moved it. Its test passed before the old cluster had restarted, and both clusters gave it a job.

**Cause.** Any drain was taken to mean that the node would stay idle.

**Fix.** That kind does not count, for `grow` or for a node that goes back to a running agent. The admin drains it with a reason of their own.

**Test.** `TestGrowTrustsNoDrainThatEndsByItself`.
