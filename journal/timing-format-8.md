# Timing the release with format 8

The manual's figures came from some twenty commits, so a reader could not tell which still held. We measured the main ones again at 5501ddda, in turn with the release, 7bc4224b.
Only fixes followed that commit. The machine was an otherwise idle virtual one with 32 AMD EPYC cores, with no warm-up. The release's `gen` wrote the traces, on seeds 7101, 7102 and 7103.

These are all the runs, in the order of their seeds. Times are p99 in ms, unless a row says otherwise.

| load | 7bc4224b | 5501ddda |
| --- | --- | --- |
| T, `agree-far` | 20.3, 18.7, 18.0 | 17.4, 16.6, 19.4 |
| gap between starts | 9.7, 8.2, 10.2 | 10.7, 6.9, 7.2 |
| T, `sustained-far` | 77.7, 49.8, 58.7 | 80.7, 65.2, 65.9 |
| any answer, `peak` | 220, 21.2, 36.6 | 40.2, 29.3, 36.4 |
| slowest answer, `failover-far` | 334, 298, 362 | 327, 369, 334 |
| slowest answer, leaders killed at 6,400 a second | 2,252, 2,020, 2,030 | 2,175, 2,115, 1,980 |
| T, `facilities 20 16` | 105.7, 102.5, 105.6 | 105.3, 105.5, 104.8 |
| gap between their starts | 25.2, 24.7, 25.1 | 24.9, 25.6, 25.1 |
| T, `federation 25x` | 2,525, 611, 509 | 334, 252, 994 |
| T to the last rank of 256 agents, median | 2,380, 1,878, 2,062 | 1,456, 1,540, 1,499 |
| the same on two nodes | 99, 91, 85 | 84, 92, 91 |
| workflows finished a second | 3,301, 3,389, 3,247 | 3,609, 3,354, 3,472 |
| others' longest wait while 600,000 tasks are cancelled | 9,085, 9,086, 8,700 | 10,276, 9,899, 9,975 |
| `queues rest`, cores | 1.27, 1.26, 1.21 | 1.20, 1.39, 1.28 |
| `queues trickle` | 18.7, 23.0, 18.2 | 22.1, 34.7, 28.2 |
| `queues refill`, s | 4.3, 5.2, 6.8 | 3.9, 9.5, 3.8 |
| `queues turnover`, % | 96.8, 95.4, 95.8 | 92.6, 90.6, 96.1 |
| one stream of a tunnel at 45 ms, MB/s | 223, 240, none | none, 228, 246 |

- **The only clear gain is the wide launch,** from [the forwarders](where-the-time-goes.md).
- **Three figures were worse on all three seeds:** T at 400 a second, an answer behind a long queue, and the wait during a large cancel. The use of nodes by short workflows was worse on two. We did not look for the causes.
- The host kept the cores waiting for 177 s during the release's first run, which probably explains its 220 ms at the peak.
- The tunnel's load failed once on each commit, with a refused connection in its script. We did not trace that.

## Against the first complete version

df2b58bb has the last change of behaviour. It ran in turn with 9f65240 on the same kind of machine and the same seeds, with its own scripts and `gen`. The older one has no `facilities`.

| load | 9f65240 | df2b58bb |
| --- | --- | --- |
| T, `agree-far` | 137, 77.9, 70.0 | 19.9, 11.7, 12.9 |
| gap between starts | 26.1, 27.5, 21.8 | 8.6, 5.5, 7.9 |
| T, `sustained-far` | 208, 264, 152 | 69.0, 46.3, 51.9 |
| slowest answer, `failover-far` | 1,301, 1,371, 1,352 | 298, 311, 311 |
| any answer, `peak` | 21.2, 24.5, 29.3 | 78.4, 31.2, 28.8 |
| MB of a cluster's replica at that peak | 149, 148, 155 | 340, 329, 336 |
| CPU seconds for all four loads | 358, 353, 346 | 542, 548, 548 |
| T, `facilities 20 16` | | 104.5, 106.5, 105.4 |

So T is agreed four to six times as fast, and a failover is four times as short. An answer at the peak is no faster, and the site takes twice the memory and half as much CPU again.

## Simulations

`coupling target` gave the same figures as at c261a5a2, to the last digit, on seeds 5301 to 5305. So nothing since has changed a start on that load.
`coupling harrowgate` ran beside it on crowded cores. We stopped it after half an hour, with no result. Giving it only spare cycles was a wrong guess, since there were few.

## Real Slurm

We started four seeds side by side, sixteen Slurm clusters in all, on four cores of another machine. That machine also ran other tests, at a load of 200 to 300.
We had guessed that these runs mostly sleep, and left other work on the same cores. The cores were never idle, and each run had an `sbatch` time out.

| seed | wait ratio | points lost | ordinary jobs' wait ratio | first promises kept | share of the wait in "Slurm has yet to answer" |
| --- | --- | --- | --- | --- | --- |
| 11 | 6.27 | 6.6 | 1.57 | 42 of 47 | 27% |
| 12 | 8.19 | 9.0 | 0.81 | 44 of 52 | 18% |
| 13 | 2.15 | 6.3 | 0.92 | 20 of 35 | 14% |
| 14 | 10.34 | 9.0 | 1.32 | 54 of 71 | 30% |

The bridge makes 8 to 10 calls a second where plain jobs make 0.5, and each call starts a process. So starved cores probably slow it far more than they slow its control. We have not proved that this is the whole cause.

Six earlier runs, on a less crowded machine, gave ratios of 0.83 to 2.19, or 1.49 pooled, and lost 2.0 points. Three were of 767dc822. The other three had a bridge with cheaper scans, which is not in this history, and gave 1.16.

## Speed work that is not in this history

A faster launch and failover were once built on 767dc822, and their commits were lost before they had passed the checks. Only these figures remain, each the median of three runs on the same kind of machine. They show what is within reach.

| change | measure | before | after |
| --- | --- | --- | --- |
| make a launch ready before T | last rank of 256 agents, with T promised ahead | 1,569 ms | 290 ms |
| | the same, for a start at once | 1,899 ms | 755 ms |
| quicker elections, with other changes to a failover | slowest answer at 400 a second | 308 ms | 133 ms |
| | at 6,400 a second | 2,178 ms | 505 ms |
| changes to a large cancel | others' wait | 9.5 s | 0.39 s |
