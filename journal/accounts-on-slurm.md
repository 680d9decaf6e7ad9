# Accounts, partitions and no jobs from root

## Limits

**The problem.** Slurm takes a job that is over a limit of its accounting, and leaves it pending. The bridge promised a start, and found out at T.

| Option | Result, with a real `slurmdbd` |
| --- | --- |
| Read the probe's reason | It is `BeginTime` or `JobHeldUser`, whatever the job is over. |
| `sbatch --test-only` | It gave a start at once for jobs over `MaxWall` and `MaxTRESPerJob`, and one 20 minutes off for `MaxJobsPerUser`, with no reason. |
| A probe that may start | It may start. |
| **Do the sums from `scontrol show assoc_mgr`** | Chosen. The probe shows which account and QOS Slurm gave it. |

A table has the 17 kinds of limit. The order among two QOSes and the associations is from Slurm's manual. Giving the same 17 requests to a real Slurm and to the bridge showed two wrong refusals. A QOS's `MaxJobsPerAccount` hides an association's `MaxJobs`, which is now known. The flag `PartitionTimeLimit` is not.
The later versions' way of naming a user is tested only on canned output.
Reading 20,000 associations takes 26 ms, off the loop, at each scan while any workflow waits. Slurm's own time to print so many was not measured. A cluster that enforces no limits pays nothing.

A part has no turn until each limit has room now. Promising the end of the job that fills it was the other option, but that job's owner often has another waiting, which would take the room first. Backfill plans no such job either.
A move is a promise too. At first it was not checked, and seed 81 of `tutti explore --slurm` moved a hold under its owner's running pilot.
Other holds, and the higher jobs that have plans, count for the times that they overlap. What remains is a lower job that fills a limit after the promise. Slurm has no way to reserve a share of one.

## Partitions

A view for each partition would have been less work, but could not hold a piece in each of two, which is the usual case of CPUs and GPUs. So a scan covers the partitions that parts name, and divides its classes by them.
On Tutti's own clusters the three words are refused. A piece's account would need a part for each, and ignoring it would charge the wrong one.

## Shared nodes

I expected to have to pack small jobs in the bridge's plan. It needed no change: a hold takes nodes that are empty by its start, as an exclusive job does. On real Slurm a workflow started after 16 higher jobs of one core, and ahead of a stream of 400 lower ones, with its nodes to itself.
The bridge guesses a whole node for each waiting job, so behind many small ones its first T is late, and then moves forward.

## A pulse with no job of root's

| Option | Why not |
| --- | --- |
| A job of a system account | With accounting it needs an association, which the admin would have to add. |
| A job of a workflow's owner | `scancel --me` would have the reaper remove everyone's holds, and it takes one of the owner's `MaxSubmitJobs`. |
| A reservation whose time is the deadline | Not tried. Reservations are recorded in the database, and this one would change every 4 s. |
| A partition of the bridge's that takes root | It would undo the admin's setting. |
| **A trigger that does nothing, with the deadline as its argument** | Chosen. Holds went 16 s after all replicas were killed. |

Only a job's end starts a reaper, so an owner has one for a moment. If all owners are at their limits there is none, and `tutti clusters` warns.
Users cannot list another's triggers, so a guard takes the bridge for dead, as under `PrivateData=jobs`. That is why the job stays the pulse where root may have one.
