# F20: restart at the limit

**Found by** a model tester.

**How it showed.** `restart-piece` near the limit ran the whole job again.

**Cause.** Any wait for recruits that ran out was a lost node.

**Fix.** With no loss to make good, the limit is a timeout.

**Test.** `TestARestartWhoseGraceReachesTheLimitTimesOut`.
