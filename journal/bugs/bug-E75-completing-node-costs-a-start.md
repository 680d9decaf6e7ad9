# E75: a node that stays COMPLETING can cost a start

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** A hold waits for such a node for a whole lead time, since most are free in moments. No fix has been built. One would move the hold once only the least lead is left, which helps only where other nodes are free.

**Test.** `TestAHoldLeavesANodeThatSlurmKeepsCompleting` is expected to fail.
