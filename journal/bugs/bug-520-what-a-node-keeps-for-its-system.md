# A node counted with what it keeps for its system

**Found by** a developer, from a tester's lead, on real Slurm. A piece that asked for 4 CPUs was given a node with `CoreSpecCount=1`, which has 3 for jobs. Under a memory cap, Slurm
refuses a job that names all the memory of a node with `MemSpecLimit`.

**Cause.** `sinfo` shows a node's totals, and has no field for either.

**Fix.** The bridge reads them from `scontrol show node` with Slurm's other settings, and a node counts as what is left.

**Cost.** One more command every 30 s, which prints about 700 bytes for each node. A piece that asks for more than is left is refused, as Slurm would refuse it. It used to run with less than it had asked for.

**Test.** `TestANodeCountsAsWhatAJobCanHaveOfIt`.
