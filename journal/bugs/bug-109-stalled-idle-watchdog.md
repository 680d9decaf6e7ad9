# An ended job stayed running for another node's watchdog

**Found by** a tester, which is a model. An idle node's watchdog was paused for 45 s after the script had completed. The job was `running` throughout, and was charged for it.

**Cause.** Only an agent's silence made a job unknown, and this agent was in touch. Each node was charged until it was told to stop.

**Fix.** A share counts as silent if its watchdog has stalled, or has not answered an order to stop. One that has answered and is taking its grace does not, so no job is unknown without a fault. A node that stands by is charged for the script's time and its own grace.

**Tests.** `TestAJobIsNotShownAsRunningForANodeThatDoesNotAnswerItsStop` and `TestAJobWhoseTasksTakeTheirGraceIsRunning`.

**Cost.** The job is `unknown` for as long as the stall lasts, since its node may not be empty.

**Rejected.** Calling any job unknown 5 s after its script's end. Tasks that ignore SIGTERM live just over that long with no fault.
