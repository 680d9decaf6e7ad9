# Changed nodes counted as absent

**Found by** a tester (a model), on real processes.

**How it showed.** Half a cluster's nodes were given more memory. For 12 minutes a short job did not start beside four idle nodes, because a wide job kept them.

**Cause.** Absence goes by count: a kind lacks as many nodes as it is below its recent peak. The old kind had fallen by four, and the plan expected them back.

**Fix.** A child saves each kind's size with the peaks. What an edit has taken from a kind comes off its peaks. Nodes that were absent before the edit still are.

**Tests.** `TestNodesThatWereOnlyChangedAreNotAbsent`, and `TestADrainedNodeStaysAbsentThroughAnEdit` for the other side.

**Cost.** A new field. Older rows have no sizes, so their peaks are only cut to the present size.

## The same report's other half: a drain was lost

A node that was drained, removed and put back was no longer drained, if another had been drained for the same reason meanwhile. One row holds all the nodes that have
a reason, and it was rewritten from the nodes in service. The drains of removed nodes are now kept aside, and written with the rest. Resuming or draining such a node
takes effect when it is put back. `TestARemovedNodeKeepsItsDrain` shows it, and it cost nothing.
