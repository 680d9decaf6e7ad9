# Agents of many clusters crowded each other out at a boot

**Found by** a model helper's benchmark of [250,000 agents](../booting-many-agents.md), of which 13,000 were still down after 150 s.

**Cause.** Agents that are turned away come back over a round that gives a replica 3,300 tries a second. The round went by their own cluster. Each machine had 20 replicas, so its one link was offered 20 times
that, and was full of tries that timed out.

**Fix.** The round goes by all the agents that dial the busiest of the cluster's replicas' machines, as told by the hosts in their addresses.

**Shown** by [three boots](../booting-many-agents.md#the-federation-again) of 58 to 66 s.

**Test.** `TestClustersThatShareAMachineShareItsRound` checks the rate that a machine is offered.

**Cost.** An agent of a small cluster that shares machines with large ones waits as long as theirs do: up to a sixteenth of the round for its first try.
