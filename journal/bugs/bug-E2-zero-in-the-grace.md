# E2: zero in the grace

**Found by** a model tester.

**How it showed.** A preempted script that finished in its grace ran again.

**Cause.** An exit after an order to stop was never read.

**Fix.** An exit with 0 in that grace is a fact of the run, so the job is held unless it asked to run again. Promise 2 has no exception for preemption any more. The cost is that a script which only saves must call `tutti requeue`, or exit with another code.

**Test.** `TestAPreemptedScriptThatExitsWithZeroIsHeldUnlessItAsksToRunAgain`.
