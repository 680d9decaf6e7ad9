# A job that completed in an outage ran again for a node that died later

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. The node died 5 s after the script's exit, with the scheduler still away. The fixes had caused it.

**Cause.** A silent node is dated by its last word to a scheduler, which was before the outage.

**Fix.** At first the script's agent tried the other nodes, if no scheduler had answered in half a second. That needed the agent to be running, and left out a hetjob's other pieces.
The watchdog's [roll call](bug-066-completed-without-a-node.md) has taken its place.

**Test.** `TestAScriptThatCompletesInAnOutageNeedsItsOtherNodeOnlyUntilThen`.
