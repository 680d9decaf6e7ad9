# Reading Slurm scripts

## The problem

A script written for Slurm must mean the same here, and nothing in it may be misread in silence. We had what Slurm 24.11
made of 84 scripts, and 347 public headers with no answers. Both are too few to show how options combine, so we also ran
a real controller (Slurm 22.05, 1,100 powered-down nodes of 64 CPUs and 4 GPUs) and compared it with `submit --check`.

## One table

Every option of `sbatch` is a row that is honoured, ignored with a reason, or refused with a reason. Ignored options need
rows too, because an abbreviation depends on all the names: `--tasks=8`, which 21 of 6,568 public scripts use, is short
for `--tasks-per-node`. We read it so, and warn. We wrote the option reader, since pflag has no abbreviations, cannot
say from which line a value came, and knows nothing of `hetjob`.

## The comparisons

| input | same | both refuse | only Tutti accepts | only Slurm accepts | both accept, differently |
| --- | --- | --- | --- | --- | --- |
| 84 recorded cases | 56 | 16 | 11 | 1 | 0 |
| 347 public headers | 227 | 115 | 3 | 1 | 1 |
| 767 random mixes of resource options | 527, with refusals | | 215 | 1 | 24 |
| 1,000 random names and times | 948, with refusals | | 15 | 31 | 6 |

The first two rows compare name, limit and node counts on a site of one cluster, and Slurm got the headers without their
partitions, accounts and QOS. Most of the 115 ask for a feature, GPU type or node that the site lacks. Harrowgate takes
148 of the 347 as they stand, since it has several clusters and so refuses other centres' partitions.

- **Only Slurm accepts.** `--dependency=singleton`, in both of the first rows. Listing a user's jobs of that name and
  waiting for them would let two submissions at once run together, which is what it is there to prevent. The 31 are
  times that are negative or over a year. The one mix gives `--gpus`, `--ntasks` and `--ntasks-per-gpu` that disagree.
- **Only Tutti accepts.** Of the 11 cases, nine are plain in meaning: `2h`, `4GiB`, `-t=30`, `-N=4`, `--time = 30`, an en
  dash, CRLF, no `#!`, and a blank line before it. One is an unknown partition on a site with one cluster, which gets a
  warning. One is a dependency on no job, which only a scheduler can refuse. We did not go through the 215 mixes. Slurm
  forbids some pairs, such as `--cpus-per-gpu` with `-c`, for which we take the larger need.
- **Different.** Of the 24 mixes, 11 are ranges such as `-N 2-6`, where Slurm takes the most that are free and we take the
  least. Twelve have `--ntasks-per-socket`, which we name in a warning because a site does not describe sockets. In one,
  Slurm caps CPUs at `--cpus-per-gpu` where we take it as a least value. In the header, Slurm showed two nodes for a held
  part with one task. The six names are five empty ones, which we replace with the file's, and one that ends in a space.

## What the controller corrected

We had written each of these the other way, and the recorded cases all passed.

- A hetjob's later parts inherit `--mem`, though no other need.
- A command line without `:` applies to every part, and not only to the first.
- `--export` is applied from left to right, so `ALL,A=1` sets `A`. The 22.05 manual says that the caller's value wins.
  Quotes in it stay in the value.
- `-n 200 --gpus=1` spreads over four nodes. We had taken the GPUs as a bound on the nodes.

Our own first run also turned `-p batch,gpu` into a need for GPUs, because `gpu` was the only name that matched anything.

## Which nodes

When the options leave the count open, a cluster with two classes has two answers. `-G 32` on corvid is 8 nodes with 4 GPUs,
which any node can serve, or 4 nodes with 8, which only 300 can. We built both, and simulated a day on corvid with ten
kinds of request, 9% of which need the larger nodes. Load is in nodes as the first policy counts them. Three seeds each:

| policy | mean wait at load 0.6 | at load 0.9 |
| --- | --- | --- |
| the least scarce class that can take the job | 0, 0, 0 min | 0.9, 0.3, 3.0 min |
| the fewest nodes of any class (commit b46838a) | 109, 62, 99 min | 323, 268, 318 min |

The fewest nodes are the scarcest, so jobs queued for a quarter of the cluster. The price of the winner is that a job
which lands on larger nodes leaves part of each unused. We kept one exception: GPUs without tasks get one node if one has
enough, because such a script is likely a single process that could not use a second node.

## Defaults

- **No time limit.** Slurm's default is the partition's maximum. Ours is a year, which would keep a job from backfilling
  and put every start planned behind it a year out. One script in six gives no limit, so refusing them fails the aim.
  It is one day, with a warning.
- **No cluster.** The first that suits, in the site file's order. Choosing by load would cost a plan on each cluster, and
  send one script to different machines on different days.
- **An unknown partition** is refused where it may be a slip for a cluster, and is a warning where the cluster is settled.
- **`--signal`** is only a warning, though a script may checkpoint on it, because Nextflow writes it into every job.
- **A hetjob's script runs once.** We first meant to run it in every piece. That would repeat its side effects, and let the line
  after `srun --het-group=1` run before that command has ended.

## Round trips

A script that fixes its cluster, nodes and limit asks the site nothing. Others make one Status call for each cluster that
they consider, and one more call if a name is not a known cluster. Status gained each class's attributes for this, since
Nodes would build host lists that are not needed. With 40,000 jobs queued, on a machine at load 30, medians of 60 runs
were 13.2 ms for a script without directives, 13.0 ms with fixed ones, and 14.5 ms for `-n 200`.

Four clients then submitted five kinds of script for 40 s, while we killed the leaders of three clusters and of the
parent. All 7,468 were acknowledged, and each was in the queue once, with the right pieces and limit. The slowest took 0.4 s.

## Files as people save them

Of 131 variants of a site, a workflow, a trace, a log and a script, none was misread. Traces and logs with bare CR line
ends were refused without the cause being named, and a test of our own showed that such a script was taken as one long
first line, without its directives. All are now read. The other refusals name their line or their cause. Ten fuzz tests,
run for 60 to 165 s each on two cores, found nothing in 16 million inputs. The readers of logs, traces and records go
through a file, and so got only 51,000 to 235,000 each.
