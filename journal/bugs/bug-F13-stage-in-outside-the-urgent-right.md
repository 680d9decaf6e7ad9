# F13: a stage-in was outside the urgent right

**Found by** a model tester.

**How it showed.** A job that counted 4 node-seconds could keep a cluster for 6 h.

**Cause.** Only the limit was counted.

**Fix.** `prepare_limit` counts too.

**Test.** `TestAStageInCountsAgainstTheUrgentRight`.
