# F22: waiting steps

**Found by** a model tester.

**How it showed.** One lost node failed every step that was waiting for its turn.

**Cause.** A waiting claim kept its old layout, in which the lost node was always free.

**Fix.** The allocator sends such a claim back, and the step joins the job afresh. The cost is that waiting steps may change their order.

**Test.** `TestStepsThatWaitForTheirTurnAvoidALostNode`.
