# E75: a node that stays COMPLETING can cost a start

**Found by** a review of the journal and the manual, by a model. It is narrowed.

**Cause.** A hold waited for such a node for a whole lead time, since most are free in moments.

**Fix.** It moves to other nodes once there is only just time to prepare them.

**Still open.** With no other nodes free, the start is lost. Slurm starts nothing on such a node, and one whose step has ended looks like one whose job cannot be killed. Setting it down and up would free both.

**Tests.** `TestAHoldLeavesANodeThatSlurmKeepsCompleting`, and `TestBridgeKeepsAStartOnOtherNodesThanOneThatStaysCompleting` on real Slurm. `TestAHoldKeepsItsStartThoughSlurmKeepsItsOnlyNodesCompleting` is expected to fail.
