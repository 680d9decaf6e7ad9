# 71: a killed supervisor hung its job for 5 minutes, and then failed it

**Found by** a model that tested the nodes.

**Cause.** `srun` takes a connection that ends without a last word for a node that is being stopped, and waits for its own stop. But
nothing told the watchdog that the supervisor had died, so nobody ordered one.

**Fix.** The supervisor's parent tells. On another node, the process that stands by exits, which its watchdog already took for a failed node.
On the script's node, `srun` tells the watchdog. It waits 0.5 s first, so that a tool which kills `srun` and all below it does not requeue the job. That ruled out the
first design, in which each supervisor kept a line to its watchdog.

A supervisor on the script's node that crashes, and is not killed, fails the step at once. It has the script's limits, and would crash again.

**Tests.** `TestAJobThatLosesAStepsSupervisorIsRequeued`, `TestAScriptThatKillsAStepAndAllBelowItGoesOn`.

**Cost.** One new message, which a watchdog from before the upgrade ignores.
