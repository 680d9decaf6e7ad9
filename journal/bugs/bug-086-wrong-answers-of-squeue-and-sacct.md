# `squeue` and `sacct` gave wrong answers

**Found by** testers, which are models, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `-u $UID` matched nothing, and `scancel -u $UID` did nothing | The number was taken for a name | It is looked up, and refused if no account has it |
| `sacct` said that a requeued job was pending while it ran, and `-D` gave one line | A listing has only the last start | For `-D`, or `PD` or `R` in the past, it reads the histories of the jobs with several attempts |
| A finished job had 0 CPUs once its nodes were removed | They were counted on today's nodes | A run saves its count when its nodes are named |
| `squeue -p basalt` failed while corvid was away | The parent refused a listing if any of its jobs needed a lost cluster | A listing names the clusters that it is about, and only their jobs count. `tutti queue --cluster` does so too |

**Tests.** `TestScancelReadsItsFiltersAsSlurmDoes`, `TestSacctRemembersCPUsAndEarlierRuns` and `TestAListingOfOneClusterNeedsNoOther`.

**Cost.** Runs and summaries have one more field. Such an `sacct` asks for details, and makes a call for each requeued job.

**What is left.** A job that ended before this release, or ran on a Slurm cluster, has no count, so a node of it that is gone counts as the cluster's smallest. An earlier run ends
when the job was requeued, which after an outage is later than its processes did. A history keeps only its latest events. A workflow that is on basalt and on corvid still fails
basalt's listing, since its state is not known.
The guessed count and the missing runs are a known issue, which `TestKnownTheCPUsOfAnOldJobAreCountedOnTodaysNodes` shows for the count. The failed listing is a refusal, and so a right answer.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
