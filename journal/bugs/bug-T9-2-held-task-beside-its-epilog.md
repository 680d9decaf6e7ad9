# T9-2: a held task gave up its turn beside its epilog

**Found by** a model tester.

**How it showed.** With a throttle of 1, the next task started at once, and the epilog deleted its result.

**Cause.** A held task kept its seat only for a fence.

**Fix.** It also keeps it while it lingers. The lobby looks again each second, which serves a cluster and the parent alike.

**Test.** `TestAHeldTaskKeepsItsTurnUntilItsEpilogHasEnded`.
