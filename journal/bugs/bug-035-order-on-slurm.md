# Promise 4 does not hold on a cluster that keeps its own Slurm

**Found by** the developers, who had written it into the manual. A hold can delay a higher job of Slurm's.

**Cause.** Only Slurm knows which nodes a pending job can use. It shows that once in each backfill cycle, and only for the jobs that it plans. In between, the bridge guesses.

**What narrows it.** Three gaps that a tester found are closed: [other partitions](bug-147-higher-job-of-another-partition.md), [arrays](bug-148-array-blocks-idle-slurm-nodes.md) and [age](bug-155-workflow-ages-faster.md).
Guesses now also keep to [the nodes that a job can use](bug-315-jobs-guessed-onto-nodes-they-cannot-use.md), and [an array with no start](bug-522-array-that-shows-no-start.md) counts.

**Why the rest stays.** A job with no plan yet may need the very nodes that a hold takes. If the hold begins on idle nodes, its piece starts before the pass that would show that. The bridge could
wait for a pass after each arrival, but on a busy cluster there is always a newer arrival, so no workflow would start.
Reading all of each job's constraints would mean writing Slurm's own node selection again. A hold that can be taken back is taken back. A piece that has started cannot be, since Tutti preempts nothing. An exact order needs a plug-in inside Slurm, and a bridge promises to need none.

**Test.** `TestHoldNeverDelaysAHigherJobThatHasNoPlanYet` is expected to fail.

**Settled.** See [what a bridge can keep of limits and order](../limits-and-order-on-slurm.md).

**Later.** A piece now waits for [every higher job that came before its hold](../limits-and-order-on-slurm.md#a-higher-job-that-came-after-the-workflow).
