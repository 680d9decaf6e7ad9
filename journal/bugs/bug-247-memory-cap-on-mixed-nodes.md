# Under a memory cap, a piece on a small node never started

**Found by** a tester, which is a model, on real Slurm with `MaxMemPerNode` or `MaxMemPerCPU` and nodes of mixed sizes. With the second, the cause shown was false: "is tutti installed on ?".
The last release starts nothing at all under a cap.

**Cause.** [The first fix](bug-104-slurm-settings.md) asked for `--mem=0` if the piece's own nodes were within the cap. Slurm checks that option before it looks at the job's nodes, as the
whole memory of another node. `MaxMemPerCPU` turns that into a least number of CPUs, so even a cap above every node's memory failed a job on a node with fewer.

**Fix.** `--mem=0` is used only if the partition's largest memory would be within the cap on each of the piece's nodes. Otherwise the job names an amount. A job that Slurm
failed without starting it now shows Slurm's reason.

**Cost.** Under a cap, a piece on nodes of several sizes gets the smallest one's memory on each.

**Tests.** `TestAJobAsksForAllTheMemoryThatItMayHave`, in which one case had the wrong answer, and `TestJobThatSlurmNeverStartedIsNotBlamedOnANode`.
On real Slurm, with three caps and four kinds of node, 7 of 12 workflows never started before, and all do now.
