# Where the time goes

## The question for separate machines

On one machine, 256 real agents take 1.9 s from T to the last rank, but they share 32 cores, so every cost shows as CPU. With a core for each node, what is
left of the brief's own workflow, 512 nodes on Basalt and 64 on Corvid? Is it the work on each node, the first node that talks to all the others, or the schedulers?
The smallest cluster that answers this has 576 cores for those nodes.
