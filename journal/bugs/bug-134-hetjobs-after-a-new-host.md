# 134: after an edit of `agent_host`, hetjobs could not reach their other groups

**Found by** a model that tested the operator's tools.

**How it showed.** The host was changed from loopback, with the agents left running. Every `srun` to group 1 was refused until the job timed out.

**Cause.** The agent reserved the group's socket on the host that it had started with, and the scheduler told everyone the new one.

**Fix.** The order's host decides. A socket that was reserved for another address is closed, and the launcher listens afresh on the same port.

**Test.** `TestAHetjobsPieceListensAtTheHostThatItsPartnersWereTold`.

**Cost.** Until such an agent restarts, its port is free for a moment at each start.
