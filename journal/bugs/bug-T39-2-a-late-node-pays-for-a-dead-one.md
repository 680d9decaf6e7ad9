# T39-2: a node that was heard late paid for a dead one

**Found by** a tester, which is a model. It came with the fix of [T35-3](bug-T35-3-grace-uncharged-after-an-outage.md).

**How it showed.** One of three machines died 2 s into a job of 20 s, during an outage. Another was heard long after the limit, and before the script's. The job paid 60 node-seconds for 42.

**Cause.** That node's wait, to the outage's end, went into one sum for the run. Only the run's total was capped, so the surplus filled the dead machine's gap.

**Fix.** As the tester proposed, the run also saves how many nodes waited and what they have paid. Together they owe at most the script's time on each.

**Cost.** Two new fields in the run's row. A wait that was saved without them counts as before. Our first form dropped it.

**Test.** `TestANodeThatIsHeardLongAfterTheLimitIsNotChargedForADeadOne`.
