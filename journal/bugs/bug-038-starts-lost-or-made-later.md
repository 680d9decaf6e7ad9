# Three ways in which a promised start became later

**Found by** models, in the explorer and by reading.

**Raising a priority.** A raised workflow gave up its T if any lower one had an earlier T on its clusters, since a move could not take a hold's nodes. It then agreed a new T,
which could be later. Now a move may take the nodes of lower holds, and a raised workflow only tries one. `TestARaisedWorkflowKeepsItsStartIfItCannotGain` shows it.

**A fallback.** After a move to a near T, the old room is kept in case the new start fails. Any drain, window or window's end dropped every fallback of the cluster, and a higher
priority dropped all lower ones. Now a fallback is fitted to the nodes that are left, like a hold, and yields only if it is itself in a higher entry's way.
`TestAFallbackIsLostOnlyWithItsNodes` shows it, and the seeded test of edits checks each fallback's nodes.

**A silent agent's script.** Its nodes are kept for 30 s, and a start that needs them is lost. That stays: the script may still be running there, and no node may have two jobs.
`TestKnownAStartIsLostToNodesThatASilentScriptKeeps` is expected to fail.

**Cost.** A move can now cost a lower workflow its promise. A fallback that is fitted again may take other kinds of node.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
