# A job that completed in an outage ran again for a node that died later

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. The node died 5 s after the script's exit, with the scheduler still away. The fixes had caused it.

**Cause.** A silent node is dated by its last word to a scheduler, which was before the outage.

**Fix.** If no scheduler has answered half a second after a script's exit, its agent tries the other nodes' endpoints itself. If all open, it reports that the job was whole.

**Tests.** `TestAScriptThatCompletesInAnOutageNeedsItsOtherNodeOnlyUntilThen`.

**Cost.** A handshake for each node, only in an outage.

**What is left.** The agent must be running then, and not have restarted since it was told of the nodes. A hetjob's other pieces are not tried. Those jobs still run again, as any that completes unheard.
