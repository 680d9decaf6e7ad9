# Slurm's waiting jobs kept workflows off idle nodes that they could not use

**Found by** a tester, which is a model. An array waited in another partition for the one node that the two share. A five-minute workflow for idle nodes was promised a start 12 h away.
A developer then showed the same on real Slurm for jobs of the bridge's own partition that wait for busy nodes by name, feature, GPUs, CPUs or memory, that exclude the idle ones, or that
wait in an admin's reservation. Plain jobs did it once their start was beyond backfill's window, and the workflow then crept forward by one job's limit every 16 s.

**Cause.** The bridge guessed a job onto any node, or onto any of the kind in its plan. [The last fix](bug-245-other-partitions-block-idle-nodes.md) narrowed that only for other partitions' jobs with no plan, and only in the guesses. The tasks beyond those still kept whole kinds of node.

**Fix.** The scan gives each pending job the nodes that it can use, by all of those. Guesses, and what a job with no plan keeps, stay within them. Each test is one that Slurm makes too, so it can only leave too many nodes.
If Slurm's own plan disagrees, or no node passes, the tests are dropped. A job in a reservation without `FLEX` is left out, since no hold is ever placed there.

**What failed.** `squeue --Format=ExcNodes`, which the scan had always asked for, prints nothing on 22.05. Only `--format=%x` does, so that is a command of its own, run every 30 s.

`TestBridgeHoldGoesWithinACycleIfItDelaysAHigherJob` had misled the bridge with `--nodelist`, and now found no hold to take back. It misleads it with a counted constraint instead, and asserts the same.

**What is left.** Counts and types of GPUs, other generic resources, licences and constraints with counts are not read. Such a job is guessed too widely, as before.
That is a known issue, which `TestKnownAJobThatWaitsForALicenceKeepsIdleNodes` shows.

**Tests.** `TestScanSaysWhichNodesAPendingJobCanUse`, `TestArrayKeepsOnlyTheNodesThatItCanUse`, `TestJobThatIsPlannedPartlyOutsideIsNotGuessedSooner`.

**Settled.** See [what a bridge can keep of limits and order](../limits-and-order-on-slurm.md).

**Later.** [Totals and counts](../limits-and-order-on-slurm.md#idle-nodes-that-a-waiting-job-cannot-use) are now allowed for.
