# A job from before the upgrade runs again if another node's agent is gone

**Found by** a tester, which is a model, in reading new fixes. It completed while that agent was away, and was requeued. The last release runs it once.

**Cause,** by reading. Trying a silent node checks `Endpoint.Public`, which an old watchdog does not give. The agent could derive it with `step.KeyPair`.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
