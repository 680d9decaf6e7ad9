# Slices of machines

## The problem

Jobs took whole machines. Sixteen one-GPU tasks on four idle machines of four GPUs ran four at a time. In the log that XDMoD's test data has of a centre in 2016 (71,998 jobs), jobs of one
core have 59% of the node-hours. On machines of 8 cores, whole nodes waste 53%.

The plan counts nodes, and names them only at a start. That works because the nodes of a class are alike. Packing by cores, memory and GPUs would need names in every hold, and so another planner.

## The decision

The site file's reader turns each sliced machine into so many nodes, of a class of their own. Nothing else gets a new kind of thing. The planner changed in three places, all about cost.
An agent already stood for many nodes, so silence, fences and `power_off` were already by machine. `srun` already took several nodes on one host for separate ones, for test sites.

## Can a job take several slices of one machine?

Not by count. Take two machines of two slices, and four jobs with one limit. One job on each machine ends early. Two slices are free and no machine is, and no choice at the
starts could have prevented that. With k slices, all but one in k may be free while no machine is.

A model (commit e5ec4ec0, since removed) kept 200 machines of four slices full, with jobs of 1, 1, 1, 2 and 4 slices. A start was due once enough slices were free, which is when a plan that counts would promise it.
A job that no machine could take then was dropped.

| Placing | Starts with no machine: one slice | two | all four |
| --- | --- | --- | --- |
| best fit | 0 of 23,921 | 92% | 97% |
| beside jobs whose limits end nearest | 0 of 23,931 | 94% | 97% |

These would be sound. None was built.

| Way | Why not |
| --- | --- |
| Name the machines when the hold is placed | A failed node then costs a promise, and each pass plans every machine. |
| Count each planned slice as a machine, and pack only at the start | A hold of 16 slices keeps 16 machines, and small jobs are reserved a quarter as densely. |
| Lend an empty machine to the slices' class until some time, and let in only jobs that end by then | It stays countable: a loan is a window in one class and its inverse in the other. But each end is a lot of its own, and a policy must say when to lend. It is the next thing to try. |

So an admin offers several sizes, and can slice an idle machine anew. A job may have several slices anywhere. Those that fall on one machine share a control group, and the pool's best fit puts them together.

## Who gets slices

| Option | Verdict |
| --- | --- |
| Any piece whose least values a slice meets | `-N 2` and `--exclusive` have no least values, and would get two cores without a word. |
| Only a piece with a new flag | No public script has it. |
| A piece that gives CPUs, memory or GPUs, unless it is exclusive | Chosen. It is what such a script gets from a Slurm that shares nodes. |

If only slices suit a piece with no size, a script is refused and a job with none takes them, so old traces play on a sliced site. A class that has lost its last machine still
counts here, so queued jobs wait and never shrink. `-p gpu` adds a GPU that the user did not ask for, and so adds `exclusive` too. `-n 129` was first packed on the least scarce class, which would be 129 slices.
`sbatch` now spreads over slices only if no larger kind makes fewer nodes.

A small job takes a larger node if that is free sooner, as between any classes. Keeping it to its smallest kind would waste less on paper, and leave machines idle beside a queue.

## Charges

A run has a *portion*: the mean part of a machine that its first nodes are. Its charge and its cost in fair-share are multiplied by that. A queued job counts by the kind that it takes first.
Costs also measure the work ahead, so the horizon and the forecasts convert by the cluster's mean portion. Counting a slice as a whole node would have put a user of three GPUs behind one of four.
Caps, rights to bookings and urgent starts, and partners' quotas still count nodes. They are checked before anything says which kind a job will get.

## Names

A slice is `gpu01-slice3`, since MPI launchers are wary of other signs. Programs dial the first name in `SLURM_JOB_NODELIST`, so there a job's first slice on each machine goes by the machine's
name. Merging its slices into one larger node would be nearer to Slurm, but would break `--ntasks-per-node` and `SLURM_NNODES`. The cost is that ranks in two slices of one machine talk by the network.

A machine keeps its agent when its slices change. Treating that as a rename would have needed no code, and a new credential on every machine. The first version lost a machine's drain at such a change.

## Confinement

`opencontainers/cgroups`, which runc uses, sets the cores, the memory and a filter on devices. An empty program with it is 4.7 MB, and with `containerd/cgroups` 10.4 MB.
Their own packages take about 0.03 ms and 0.25 ms to start, which every command and every launch would pay.

A group that limits those below it can have no process, and systemd 252 starts a unit's process in the unit's own group. So an agent with confined scripts below it could not be restarted.
A scope for each script would put systemd on the way to every start, and lose the count of kills with the last process. So one more unit keeps a delegated group, as Slurm's `slurmstepd.scope` does.

A machine that cannot confine fails the launch, and the usual rehearsal on other machines decides whether it is drained or the job fails. Calling it unfit would have kept out jobs with no script.

`packaging/live FILE.deb slices` tests this on Debian 12's kernel. Its GPUs are device files with no driver, so no real GPU has been tried.

## What it saves

`benchmarks/slices waste LOG MIX...` plays that log on 1,138 machines, as many as it names, of 8 cores and 24G. Waste is machine-hours that jobs had, less the cores that they asked for.
Memory counts in what fits, so a job of one core and 8G needs half a machine. These are all the mixes that were tried.

| Whole, halved, in eighths | Machine-hours | Wasted | Won back | Mean wait |
| --- | --- | --- | --- | --- |
| 1,138, 0, 0 | 156,303 | 82,405 | | 26,709 s |
| 938, 100, 100 | 95,796 | 21,898 | 73% | 5,311 s |
| 938, 0, 200 | 92,918 | 19,020 | 77% | 6,844 s |
| 838, 100, 200 | 86,875 | 12,977 | 84% | 1,271 s |
| 738, 200, 200 | 85,072 | 11,174 | 86% | 1,103 s |

The mixes were chosen after a look at the log's sizes, as an admin would. Idle slices are not in the waste, and would show in the wait.

## What it costs

Each pair ran in turn, three times, on 32 cores. Harrowgate with no slices, before (d635354e) and after (54468641, which has four other commits too):

| | Before | After |
| --- | --- | --- |
| CPU for an hour in the simulator, s | 21.7, 14.8, 18.2 | 17.9, 16.5, 16.3 |
| answers at 400 workflows a second, p99 in ms | 11.4, 9.9, 10.6 | 10.2, 10.2, 11.2 |
| `tutti --version`, median in ms | 10.0, 9.4, 9.0 | 9.6, 10.1, 9.4 |

Harrowgate whole and in four slices, at 13415af9. `gen` scales its load to the nodes, so the second has four times the queue and six times the joint starts. The host kept CPUs from all but the first run, for
110 to 490 s in each, so these overstate the cost. An hour of the same on a shared machine took 19.6 s and 59.1 s of CPU.

| | 10,000 nodes, 40,000 jobs | 40,000 slices, 161,000 jobs |
| --- | --- | --- |
| CPU for ten minutes in the simulator (`benchmarks/slices cpu`), s | 2.6, 3.4, 4.2 | 14.5, 22.4, 22.8 |
| answers at 400 workflows a second, p50/p99 in ms | 4/11, 14/39, 8/30 | 31/180, 17/338, 39/281 |
| latest start after T, ms | 47, 185, 111 | 646, 294, 561 |

Every audit passed, but in the second sliced run [a replica crashed](bugs/bug-3701-a-replica-crashed-under-load.md).
