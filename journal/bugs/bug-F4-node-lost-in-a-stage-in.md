# F4: A node that failed in a stage-in failed the job

**Found by** a model that tested the real programs.

**How it showed.** The job failed for good, and its dependents were cancelled.

**Cause.** The fleet had only the words of the failure, and not its outcome.

**Fix.** The agent reports the whole end. A node that is lost leaves the berth and is replaced. A job to which that happens five times under one leader is held, since its command may be the cause.

**Test.** `TestANodeThatReplacesOneLostInAStageInHasItsNumber`.
