# Bug F59: a restore's fence ignored a removed node

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A piece ran on a removed node whose agent was paused. The fence was lifted at once, and the released workflow ran beside it.

**Cause.** `AllPresent` and `Machines` skipped vacant agents.

**Fix.** A cluster saves, with the digest of its machines, the vacant agents that may still have work. The fence waits for those too.

**Test.** `TestARestoresFenceWaitsForARemovedNodeThatHadWork`.
