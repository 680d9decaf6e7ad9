# Why the plan misses its goals

Seven goals for the site's plan were missed, some with only a guess for a cause. For all but the third we took suspects away, and measured again. A model ran these.

The *timed machine* is an otherwise idle virtual one with 32 AMD EPYC cores. The *shared machine* gave four cores of a busy host, so only large differences there mean anything.

| measure | goal | now | cause |
| --- | --- | --- | --- |
| cores at rest | 1 | 0.93 to 1.12, from 1.2 to 1.4 | the wake-ups of 201 processes, and not the queue |
| seconds until 90% of freed nodes are busy | 3 | 3.6 to 9.8, and one run unfinished at 7 | the CPU for 3,000 starts, in batches of one or two |
| `agree-far`, `sustained-far` | 10, 20 ms | not timed again | [waits for the largest cluster's passes](the-slow-agreement.md#the-trace) |
| the federation | 50 ms | not timed again | the largest cluster's queue |
| wait ratio with 2, 5 and 10 parts | 1.0 | 1.05, 1.22, 1.55 | the pieces' gaps come at different times |
| points lost on small clusters | 1 | 0.3 to 1.0 for a site, and 0.9 to 2.3 on its worst cluster | wide pieces, and chance |
| median notice with no prologs | 60 s | 148 s on Harrowgate, and 25 s at 2.5 times its size | starts in a gap that has just opened |

## At rest

100,000 workflows wait for 100 full clusters, each with one replica. On the timed machine that took 1.17 to 1.36 cores, and the same site with no workflow took 1.26. So the queue costs nothing that we can see.

A group of one woke ten times a second for a beat that it had nobody to send to. That was 100 of its 215 wake-ups in 10 simulated seconds. Since f1f47be9 it does so only while it writes.
Five runs then took 0.93, 0.98, 1.01, 1.06 and 1.12 cores. Those ran alone, and the earlier ones beside three other sites, so the gain is surer from the shared machine: 0.74 to 0.53 cores for 50 empty clusters.
The rest is 30,000 context switches a second, for sessions' heartbeats and clocks. A group of three needs its beats, and gains nothing.

## The refill

All 100 clusters are freed at once, and the site has 8 cores of the timed machine. Times are from the workflows' own starts. The build had f1f47be9's change, and the queue was loaded on all 32 cores.

| the client | core-seconds that the host withheld | 50% busy | 90% |
| --- | --- | --- | --- |
| only cancels | 1 | 1.6 s | 3.6 s |
| | 43 | 3.0 | 5.6 |
| | 42 | 27% at 7 s, when the run ended | |
| also asks each cluster's status twice a second | 280 | 3.1 | 5.6 |
| | 20 | 5.0 | 9.8 |

The protocol is not the cause: where work takes no time, [16 clusters fill in 0.5 s](answering-a-nudge.md). In the quiet run all 8 cores were in use, and the site took 29 core-seconds in the first 4 s, with 790,000 context switches.
The clusters' leaders had 78% of that, the parent 12% and the agents 10%. The goal allows 24.

We then took things away, with 50 clusters and 12,500 waiting on the shared machine. These are seconds until 90%.

| | 4 cores, two seeds | 2 cores |
| --- | --- | --- |
| nothing | 3.3, 2.9 | 9.9, and 89% at 10 s |
| all surveys, once the nodes are free | 2.9, 2.5 | 8.9 |
| only their first burst | 2.7, 3.2 | 7.0 |
| all extensions of leases | 2.6, 2.8 | 73% at 10 s |

With 50,000 waiting it also took 3.3. We had been sure of surveys, and then of leases, which are 20,000 messages a second. Neither is worth more than 0.4 s on four cores, and both are needed, so we changed nothing.
A leader's profile is flat: surveys and aims are a fifth, passes 13%, Go's scheduler 9% and syncs 7%. One thread for each process saved two fifths of the switches, but only 74% were busy after 7 s.

Half the cores take three times as long, and not twice. Some holds are then answered too late, and are agreed again: 706 were aborted in 12 s, against 52 in 10 s on four cores. Those runs went on filling. We did not follow the one that stood at 27%.
Clusters that have machines of their own share no cores, and the parent's part is under one.

## The federation

Two runs of the whole federation outlasted the 100 s that we gave them, so we have no new figure. We played 12 s of only its largest cluster's work on the shared machine: 100,000 nodes, 400,000 queued, one replica and an idle partner.

| taken away | workflows' p50/p99 in ms |
| --- | --- |
| the other 39 clusters | 33/106 |
| and most collections, by `GOGC=400` | 29/84 |
| or else all syncs | 30/136 |
| those syncs, those collections, and all queries | 21/76 |
| those syncs, the queue, and requests about its jobs | 11/41 |

So on those cores that one cluster misses the goal by itself, and meets it only without its queue. Passes were 61% of its loop's CPU. Two fifths of a pass walks the ranks, and as much visits entries.
Beside the loop, plans of the whole queue for estimates took 2.8 s of the process's 9.8, and the collector 0.9. Nothing there is one contained change. An ask would have to be answered without a walk from the head of the queue.

A pass did read every entry's part to see whether it evicts, in a function that was 9% of its time. Since 937be8fe it does so only while some part does. We did not time that by itself.

## Many parts

```sh
tutti gen site --clusters 12 --scale 0.24 -o s.toml
tutti gen --site s.toml --duration 2d --seed 4201 --pieces 5 --workflows 30/h --backlog-workflows 80 --ensembles 0 -o t.jsonl
```

The rate and the backlog go inversely with the parts. The seeds are new. The last four rows are of seed 4201.

| | 2 parts | 5 | 10 |
| --- | --- | --- | --- |
| wait ratio, seeds 4201 to 4203 | 1.05, 1.08, 1.03 | 1.22, 1.35, 1.20 | 1.40, 1.55, 1.56 |
| points lost on the site | 0.43, 0.37, 0.49 | 0.61, 0.73, 0.62 | 0.91, 0.87, 0.98 |
| on its worst cluster | 0.9, 1.5, 1.0 | 1.0, 1.3, 1.2 | 2.3, 1.5, 1.6 |
| the ratio if every workflow has a [reach](reach.md) at once, with no allowance | | 1.13 | 1.29 |
| uncoupled, those in which one piece had ended before the last began | | 45% | 57% |
| points that the earlier pieces would idle, if they kept their nodes until the last began | | 10.4 | 11.9 |
| points lost on the first cluster: as it is; with `--wide 0` | | 0.8; 0.8 | 2.3; 0.6 |

Later arrivals that pass a waiting workflow are thus two fifths of the excess with five parts, and a quarter with ten. The rest stays when nobody can pass it.
The yardstick gives each piece a gap at a time of its own, and in half the workflows those gaps share no instant. To keep them all would cost ten times the goal for utilisation.

## Small clusters

Every site above meets the goal as a whole. So do 100 such clusters with two parts, which lose 0.31 points in 12 hours, at a wait ratio of 0.96. A single cluster can miss it, for two reasons.

- **Wide pieces** all go to the first cluster. Among 100 it loses 2.0 points, and 0.3 without them. That is not always all: with ten parts and seed 4202 it loses 1.5 and 1.6.
- **Chance.** We changed each runtime by up to 1%, and compared two *uncoupled* runs. The 100 clusters differed by -1.0 to 1.1 points, with a standard deviation of 0.35. Coupled against uncoupled it is 0.41.
  Among twelve these are 0.25 and 0.23. So the worst of many clusters loses about a point with no coupling at all.

## Notice

This is from a workflow's first promise to its start, after a wait of over ten minutes. On 30 hours of Harrowgate, with seed 4201, the median is 148 s, and 43 s after six hours' wait.
The table is of `benchmarks/coupling no-prologs`, with seed 5103.

| | median notice | median error of the first T | busy |
| --- | --- | --- | --- |
| as it is | 25 s | 3.7 min | 98.75% |
| every narrow workflow has a reach at once, with four times the allowance | 27 min | 53 min | 98.80% |
| a horizon of 10 minutes, not 5 | 50 s | 7.5 min | 98.59% |

Of 2,719 long waiters, 1,552 had under a minute. 874 of those were first promised a T under 3 s away: a gap had opened, and they took it. Another 639 were promised over a minute, and then moved earlier.
To give them notice is to idle the gap, or to promise from limits, which are hours too long. The second row does that, and misses the goal of 5 minutes for the error tenfold. The third misses both goals. We kept the policy.

## What the fixes cost

The three fixes to the order, 5ce743af, 616e9511 and 564889be, changed no wait and no utilisation in three days of Harrowgate at a tenth, on seeds 4211 to 4215. Those loads do not seem to meet their cases.
With 38079550 and other work of the same day, workflows waited 3.04 hours against 3.02, those of 32 to 255 nodes 4.79 against 4.94, and new jobs 10.03 against 9.95. Nodes were 96.52% busy against 96.61. Each rose on some seeds and fell on others.
