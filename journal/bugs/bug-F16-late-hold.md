# F16: late hold

**Found by** a model tester.

**How it showed.** A `requeue --hold` that was heard after the node timeout held nothing.

**Cause.** Only the present attempt was heeded.

**Fix.** `HeedHold` takes the hold of any attempt, once. The ticket records which, so that repeated word undoes no release. The cost is that a later attempt which has begun is stopped.

**Test.** `TestARequestForAHoldThatIsHeardLateHoldsTheJob`.
