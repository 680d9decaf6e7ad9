# Scaling to the federation

40 clusters, 250,000 nodes and a million queued jobs, on one 32-core machine: 259 processes. The largest child has
100,000 nodes and 400,000 jobs. `benchmarks/federation` plays the loads, and [figures-at-format-3.md](figures-at-format-3.md) has the
current figures. "Crowded" below means that the machine had a load of 60 to 130 from other work.

## What was not a problem

We expected the parent to be the limit, with 25,000 waiting workflows and 40 links. It was not: it used a third of a core.
A waiting workflow has no timer and sends nothing, because its children nudge it. The first run, crowded, loaded the backlog
in 42 s, and its largest replica had 730 MB. So there is still one parent group.

## 1. One user's queue was one slice

A killed leader of the large child cost 5 s, crowded: 0.9 s to elect, 3.1 s to load, and then long batches. The profile
showed `memmove` under `Enqueue`. A backlog leans to its busiest user, who had over 100,000 jobs in one slice. A new leader
is sent every waiting workflow's part again, and each went into the middle of such a slice. Every forecast also copied all
the slices, and a rough estimate scanned one.

Queues are now blocks of at most 128 items. Each knows its cost, and a forecast shares them until one is changed. A B-tree
would have done too, but a pass skips along a queue, and wants its items side by side.

The same profile gave 11% of the leader's CPU to starting a walk, which built a heap of every user for every pass. The tree
now keeps that heap as jobs come and go, and a walk opens only the users that it reaches. That is 300 in a usual pass, and
3,000 when it must look for a job to fill a gap. In the simulator, a pass over 400,000 jobs took 0.6 ms at the median and
4.7 ms at p99, so we left passes alone.

## 2. Loading 400,000 rows

| change | new leader's load | slowest submission after a kill | machine |
| --- | --- | --- | --- |
| none | 3.1 s | not measured | crowded |
| blocks, and rows decoded on several goroutines | 1.5 to 1.9 s | 2.0 to 2.5 s | crowded |
| jobs indexed by pages of ids, and rows read into one buffer | 1.4 and 2.1 s | 1.8 s, and 3.8 s after a pause | quiet |
| followers keep the queue loaded | 0.09 s | 0.5 s | crowded |

The middle two rows were a wrong guess. We thought that a quiet machine would halve the crowded
figures, and spent two steps on making the load faster. But a machine that runs the whole federation is not quiet: the site
uses 18 of its cores. And a paused leader takes 0.9 s to be missed, so the load had to be well under a second. What could
not run side by side, putting each job in its maps and queues, took 0.8 s alone.

So the load had to go, not shrink. Three ways were considered:

- **Replicate commands, and run the machine on every replica.** That is the design that
  [replicating-rows.md](replicating-rows.md) turned down, for reasons that still hold.
- **Followers keep decoded rows.** It removes only the part that already ran side by side.
- **Followers keep a machine that has not started.** Chosen. The machine names the tables to follow, and gets each committed
  change as an `Unload` and a `Load`. That is the code that a restart uses, plus about ten lines in each scheduler to undo it.
  Runs, holds and usage, some 11,000 rows, are still loaded after the election.

On three new seeds, quiet, a kill then cost 0.49 to 0.59 s. A pause cost 1.06, 1.10 and 3.06 s. In the last, the new leader was
serving after about 1.2 s, and the host withheld 260 core-seconds during the run. Four more pauses on a crowded machine all cost
under 1.1 s. We later found that [a replica that wakes can stall its new leader](separate-machines.md#what-broke), and its
waking falls inside the time that this figure covers. That may be the cause, but one more run each way showed no difference: 1.02 and 1.01 s.

The price is that a follower has the queue in memory, and decodes each job that changes. At Harrowgate's size, side by side, that
moved no latency and added up to 3 MB to the largest replica. The parent follows its workflows
too, because its 0.5 s of loading had put a pause at 1.995 s. Decoding side by side stays, for a group that restarts whole.

The replica's fault tests follow one table and load another, and check at every start that the two agree. The explorer runs
the real schedulers this way, and passed 5,000 seeds.

## 3. Queries waited for a plan of everything

A status query wants an estimate, and waited for a forecast if there was no recent one. That is 30 ms on Basalt, but took
up to 3.8 s here, crowded, and every job with admin priority threw the forecast away. Status p99 was 2.7 s.

With over 50,000 jobs queued, a small answer now takes the rough estimate at once, and starts the forecast. A priority job
makes only its own queries wait. Status p99 fell to 53 to 85 ms, quiet. A listing of more than 64 jobs that no forecast
has yet seen still waits, which was 2.1 s at worst.

## 4. A listing held up the leader

Listing 400,000 jobs took one batch of 150 to 230 ms in a test of the child alone, nearly all of it cache misses on the jobs'
rows. A listing already showed each job as it was at some moment of the call, because it waits for launches. So it now looks at
8,192 jobs in a batch, and lets other work in between. The longest batch is 6 to 17 ms, or 31 to 48 ms with estimates, which
still take one pass over the entries. The listing's own work takes up to 0.1 s longer.

Asking what could change between two slices found a crash that was already there. A listing that waits for a launch asks
afterwards for rough estimates, and if a new job had left the queue meanwhile, the leader panicked. No fault run had met it,
since it needs over 1,000 jobs queued and a job newer than the forecast that leaves in those milliseconds.

## 5. The burst, and what we blamed

A burst of 10,000 workflows in 2 s slowed those that avoided its clusters, to a median of 114 ms. We suspected the parent's one
loop, and expected to have to split it. But that load's listings alone keep most of the machine busy. So we kept the federation,
its queue and the burst, and cut the queries to 10 a second. Ordinary jobs on other clusters are the control: they share the
driver and the cores, and not the parent.

| one run, p50 and p99 | during the burst | at other times |
| --- | --- | --- |
| the burst itself | 9 and 33 ms | |
| workflows that avoid its clusters (61 and 315) | 7 and 29 ms | 4 and 11 ms |
| ordinary jobs on other clusters | 4 and 8 ms | |

So the parent's loop costs them a few milliseconds, and the rest was a want of cores. On 19 machines, with all 500
queries a second, they took 19 and 61 ms during the burst and 13 and 46 ms otherwise. There is still one parent group.

## Faults in the tools

- The driver fixed the trace's zero in advance when a backlog job had a begin time, and allowed 250 s for a million jobs.
- The client refused a listing over 4 MiB, and the audit counted a backlog job from its nominal time. Both had passed at
  Harrowgate's size.
- Our script once showed the 30,000-node workflow starting 145 s early. It had started on time, lost a node, and been
  promised a second start, which the script compared with the first.

## What is left

- The site's CPU is spread thinly. A fifth of the queries list one user's jobs, and each of those asks all 41 schedulers.
  That and the forecasts that it keeps alive are most of a small child's 0.12 to 0.17 cores.
- A promise makes several trips through the large child's loop, and each may wait for a pass. There, the longer passes take 8 to
  24 ms. In three runs with status queries but no listings, all 15 promises that took over 35 ms needed that child, and the medians
  were 16 to 21 ms. A pass that yields to messages would help, and is untried.
- A pass that must look deep for a job to fill a gap spends its time on cache misses, opening users who have nothing short
  enough. With 200 accounts, passes took two thirds of a core. A shortest limit kept for each user should cut that, and is untried.
