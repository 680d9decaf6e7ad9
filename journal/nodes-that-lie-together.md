# Nodes that lie together

**The problem.** The pool picked the agent with the best count of free nodes. With an agent for each node all counts are 1, so it
picked in the order in which agents had come up or been freed. On an empty cluster a 3,000-node piece got `a[2,4,6,8,…]`.

**Options.** Lowest free nodes first is trivial, but scatters a wide piece over every small hole. A sorted set of free intervals allows
best fit, but needs two balanced trees. A segment tree over a bitmap gives first fit and the longest stretch with flat arrays, and was
chosen. It is repaired only when a pick needs it, so freeing a node is one bit. The others were not built.

Ending one run and placing another of 1 to 32 nodes, among 4,000 on 100,000 agents, takes 4.3 µs (`BenchmarkPick`, one run on a busy machine).

An agent of many nodes still goes first if it has as many free as the stretch. Those nodes are simulated, and a piece that is spread
over more agents takes more orders to start.
