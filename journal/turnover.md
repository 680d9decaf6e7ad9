# What a workflow's life costs, and a script's launch

## The problem

At afbd277e, a site on 32 cores started and finished 3,200 to 3,700 workflows a second. Each took 2.3 ms of CPU and 62 KB of writes, and a real script took 62 ms
to launch. The goals were 8,000, 1 ms, 15 KB and 20 ms.

The load keeps 6,000 workflows unfinished, through `SubmitBatch` in JSON. Each takes one node on each of two clusters of 2,000, has a limit of 10 minutes, and ends at once.
Every scheduler has three replicas. Writes are `write_bytes` in `/proc`. The scripts are an `sbatch` array of `/bin/true` under bash, on 16 agents.

## The roofline

We counted a leader's messages and rows over 11,000 workflows.

| for one workflow | parent | each child |
| --- | --- | --- |
| messages sent | 11, of 530 B together | 10, of 520 B. Over half are reports |
| changes to rows | 9, of 1.1 KB, to 5 keys | 14, of 1.2 KB, to 4 keys |
| commits that it waits for | 4 | 5 |
| what is left at its end | 0.5 KB | nothing |

**Bytes.** Nine logs take 10.5 KB, or about a third of that compressed, and the archive takes 1.5 KB. So the floor is about 5 KB.
**Syncs** are shared by all that has gathered, so they bound no rate. But each writes a page of 4 KB again.
**CPU.** There are 31 messages, and 37 changes on each of three replicas. At 2 µs for each, that is 0.3 ms.
**Rate.** Each leader has one loop, so 8,000 a second leaves it 125 µs. The parent's took 200, and a child's 235.

The ledger, stowed scripts and the other features of format 6 added little. Without and with them, a workflow took 1.73 and 1.79 ms, and 41 and 43 KB.

## Each change

These are single runs of 7 to 14 s on 4 cores of a crowded machine. CPU varied by a quarter between runs, so shares of profiles say more. Writes rise with a run's length.

| found | change | its own gain |
| --- | --- | --- |
| A quote slid its window over every step of the timeline, and only then rounded the room to a power of two | With one lot it rounds first, and passes over whole blocks. The answer is the same | It was 14% of a child's CPU, a quarter of its loop and two thirds of its garbage. It is under 3% |
| Each change went through Pebble's log and memtable twice, as an entry and as a row | Applied rows wait for up to 0.5 s or 1 MiB, and only the last change to each is saved | 27 to 20 KB |
| A batch's rows are much alike | Entries of 512 B or more are compressed on disk | 27 to 20 KB, and 44 to 20 with the row above |
| Each flushed table ran from the rows to the newest entry, so each compaction wrote the whole log again | Tables end where the log begins | 25.8 to 22.0 KB, over 14 s |
| For each common start, the parent sorted all the holds that it had sent since the quotes | It first tries the present, and then sorts only stretches that could hold the answer | From a fifth of its loop to a twelfth |
| Only the parent and large clusters paced their collectors | All replicas do | A child's leader went from 283 to 202 µs, while the unchanged parent went from 296 to 253. It costs a busy replica up to 128 MB |
| After every script, its watchdog read all of `/proc` to find whom to send SIGTERM | `waitid` says that it has no child | The agents' children went from 37 to 30 ms, among 635 processes |
| The watchdog and the launcher each started a runtime for every core | `GOMAXPROCS=1` | 41 and 37 ms to 36 and 28 |

**What is acknowledged does not depend on the rows that wait.** The log is synced as before, and rows are saved with the position that they reflect. A restart replays the rest.
A write takes up to 32 rows along, so a quiet site behaves as it did, and the explorer's small sites seldom see the new path. We therefore also built with `fewRows` at 0 and `leastPacked` at 1.
That passed the replica's tests and 600 seeds. Under the load we killed each leader, killed all nine replicas twice, and wiped one. All 74,628 acknowledged workflows completed, and each was in the history once.
The model that wrote the change ran these tests. We did not time what a write of 1 MiB of rows does to the slowest answers.

## What failed

| try | result |
| --- | --- |
| Only trying the present before the sort | No gain. Under this load holds fill the clusters, so the costly searches are those for a start ten minutes off |
| Also ending tables where finished jobs begin (bdd538ad) | 21.2 KB against 20.5, after 35,000 workflows. It may gain on an old site, which we did not try |
| Huge pages for the heap, by `madvise`, in a scratch build | 962 µs against 1,006, which is within the noise |
| Compressing in the leader, once | Not built. The bounds on a backlog count an entry's bytes, and like scripts would slip under them |

We guessed that the children were the bottleneck, since they used the most CPU. With the first three changes, 4 cores went from 2,000 to 2,700 a second, but 32 quiet ones reached only 3,850.
The parent's loop was then 85% busy, and a child's 75%.

## Where it ended

All four goals are missed. The versions ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores, for 15 s of workflows and 3 s of scripts.

| | afbd277e | ad0d9af1 |
| --- | --- | --- |
| workflows a second | 3,476, 3,728, 3,584 | 5,273, 5,439, 5,496 |
| ms of CPU for each | 2.41, 2.25, 2.34 | 1.25, 1.22, 1.20 |
| KB written for each | 62, 62, 61 | 26, 27, 26 |
| the whole site's memory, in GB | 1.6, 1.6, 1.6 | 2.5, 2.4, 2.6 |
| median ms from submission to start | 1,275, 1,265, 1,275 | 223, 217, 234 |
| p99 of the parent's `status`, in ms | 41, 31, 26 | 80, 73, 72 |
| the site's ms of CPU for a script | 72, 67, 74 | 51, 53, 61 |
| of which the watchdog, the launcher and bash | 55, 52, 56 | 38, 38, 43 |

The new runs ended with at most 511 of the 6,000 unfinished, so the load's client, which submits in bursts, may now hold the rate down too.

They also ran in turn on the 4 crowded cores, for 10 s of workflows and 3 s of scripts.

| | afbd277e | ad0d9af1 |
| --- | --- | --- |
| workflows a second | 1,944, 2,356, 1,957 | 3,236, 3,488, 3,749 |
| ms of CPU for each | 1.84, 1.51, 1.85 | 1.07, 1.01, 0.95 |
| KB written for each | 45, 45, 45 | 20, 20, 20 |
| the whole site's memory, in GB | 1.3, 1.4, 1.2 | 2.0, 2.0, 2.1 |
| the site's ms of CPU for a script | 61, 65, 50 | 41, 45, 41 |
| of which the watchdog, the launcher and bash | 45, 49, 38 | 30, 32, 30 |

An earlier run on 32 cores was of ffa78b4b, which had the first three changes and `waitid`.
It finished 3,850 a second at 1.66 ms and 32 KB, where 4 cores had 1.29 and 20 in a run half as long. A script took 83 ms there, on a machine that had just booted.

**The writes** that are left are the rows' one pass through Pebble's log, the flushing and compaction of both rows and entries, and pages that are synced again. We did not measure their shares.

**The rate.** The busiest loop is the parent's, whose profile on 4 cores is now flat. Finishing and archiving are a sixth of it, agreeing a sixth, and encoding rows and sizing messages an eighth.
Twice the rate needs fewer steps for each workflow, or a second loop.

**The launch** starts the whole program twice, as the watchdog and as the launcher. Of those two, package initialisers are 28%, protobuf's first use 10% and the runtime's own start 7%.
No initialiser takes much over 0.5 ms, and the largest are in what Pebble and the metrics import. Page faults, which overlap all these, are a quarter. Creating files is 6%, and the five syncs cost time but little CPU.
Reaching 20 ms needs a small program for both, or no launcher. [The launcher](watchdog.md#the-owners-rights) is what keeps root's rights from a user's paths, so we left it.
[Later experiments](why-the-figures-miss.md#turnover) counted the writes, and found that a small program is not enough.

Also seen: under `perf record`, each script's end came 2.4 s late, until `env --default-signal` unblocked the signals. We did not confirm the cause. `flushSignals` waits 250 ms for each thread that has SIGWINCH blocked.
