# T35-3: a job's other nodes were not charged for its grace, if an outage spanned its limit

**Found by.** A model tester, first under random load. The release has it too.

**How it showed.** A two-node job paid 15 node-seconds for 22, if the other node was heard before the script's.

**Cause.** A node that is freed before its script's end is known notes how long it had waited, so that late word can raise its charge. Only a node that had been kept did so. One that was first heard after the limit is never kept.

**Fix.** It notes its wait too. The charge is still at most the script's time on each node.

**Test.** `TestNodesThatAreHeardOnlyAfterTheLimitAreChargedForTheirScriptsGrace` fails without the fix, and the tester's script now passes.
