# A lost node was ignored if its agent was soon back

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. An agent, its watchdog and its task were killed, and the agent was back in 0.6 s. The script's exit stood.

**Cause.** A dead watchdog was dated at the moment of finding it, unless its heartbeat was 1.5 s old. That had been good enough for a charge, and I had reused it for a cause.

**Fix.** The loss is dated by the last heartbeat.

**Tests.** `TestAKilledWatchdogIsNotDatedAfterItsDeath`.

**Cost.** The date is up to a second early. That matters only if the order to stop had not reached the node by then.
