# A job from before the upgrade runs again if another node's agent is gone

**Found by** a tester, which is a model, in reading new fixes. It completed while that agent was away, and was requeued. The last release runs it once.

**Cause.** Trying a silent node needs its endpoint's public key, which an old watchdog does not give. If the agent never came back after the upgrade, the scheduler had no endpoint at all.

**Fix.** The script's agent [calls the roll](bug-066-completed-without-a-node.md) for an old watchdog, from the list of nodes in that watchdog's folder. An agent also derives the public key.
Both forms were shown and then passed on real processes, with a job that the last release had started.

**Tests.** `TestAnAgentCallsTheRollForAnOldWatchdog` and `TestAnOldWatchdogsEndpointCanBeTriedWithoutItsKey`.

**Cost.** Such a job's end waits up to 1.5 s for a node that does not answer.

**A wrong guess.** I first had the scheduler derive the key, and ask agents in turn, for the sake of old agents. Those never talk to a new scheduler.
