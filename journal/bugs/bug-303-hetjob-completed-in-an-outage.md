# A hetjob that completed in an outage runs again for a node that died later

**Found by** a tester, which is a model, in reading new fixes. The other group's scheduler was down, the script exited with 0, and that group's node died 5 s later. The last release runs it once.

**Cause.** The script's agent tried only its own piece's nodes, and only if its own scheduler was silent. The other cluster dates the death by the last word before the outage.

**Fix.** The [roll call](bug-066-completed-without-a-node.md) takes in every node of the other groups, through each group's first, as a step does. The parent holds no loss against a piece of which all answered.

**Tests.** `TestAWatchdogFindsWhetherEveryNodeOfAnotherHetGroupLasted`, three cases of `TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit`, and on real processes `TestAHetjobThatCompletesInAnOutageNeedsAnotherGroupsNodeOnlyUntilThen`.

**Cost.** Two handshakes for each such node as a hetjob ends.
