# Timing format 4 against the releases before it

These are the runs behind [the performance page](figures-before-the-last-timing.md). None was repeated or left out. The machine had 32 AMD EPYC cores and
ran nothing else. Old and new ran in turn, with the new commit's scripts and generator, on seeds 831, 832 and 833 in that order.

## 37c61f1 and b2b036e

Times are p50/p99 in ms. The host withheld 0.9 to 4.5 core-seconds from a run. Every run on real processes passed its own version's audit, and had no needless election.

| load and figure | 37c61f1 | b2b036e |
| --- | --- | --- |
| `agree-far`, promised (347 to 404 a run) | 7.6/13.5, 8.3/15.1, 8.2/14.2 | 6.2/11.5, 6.0/12.1, 5.9/16.1 |
| waiting | 5.0/8.2, 5.1/9.1, 5.2/9.9 | 4.6/8.2, 4.0/9.6, 4.5/12.4 |
| gap between starts (83 to 186 a run) | 0.3/4.4, 0.4/6.0, 0.2/4.1 | 0.8/5.8, 1.0/6.1, 2.2/9.0 |
| an end to the next start | 47/1,866, 40/6,853, 46/3,280 | 138/2,871, 48/7,518, 42/3,639 |
| `sustained-far`, all | 8.2/22.2, 9.7/26.0, 10.8/35.4 | 8.0/26.4, 6.9/21.3, 7.8/22.2 |
| promised | 11.2/24.0, 14.2/27.9, 15.2/38.1 | 10.7/28.2, 8.9/25.7, 10.9/24.5 |
| a Basalt replica's peak, MB | 117, 114, 115 | 125, 125, 128 |
| `failover-far`, slowest | 413, 396, 421 | 278, 270, 288 |
| `status`, a job | 1.5/4.3, 1.5/4.2, 1.7/4.5 | 1.6/5.2, 1.5/4.3, 1.4/4.2 |
| a user's jobs | 1.9/5.1, 2.0/5.4, 2.2/6.2 | 2.1/6.7, 2.0/5.9, 1.9/6.9 |
| `RATE=6400 peak`, all | 6.1/15.6, 5.9/14.4, 6.2/14.3 | 11.8/40.5, 5.7/32.5, 14.0/39.6 |
| `RATE=2000 peak-far`, all | 15.8/48.1, 13.6/46.5, 14.4/48.2 | 15.0/43.2, 12.3/39.1, 14.2/44.6 |
| promised (36 to 42% of all) | 29.7/51.6, 24.4/51.6, 26.2/52.6 | 25.8/46.3, 19.9/42.9, 25.5/48.3 |
| `hundred`, workflows | 144/715, 86/484, 15/233 | 3.0/8.9, 3.0/9.0, 2.9/9.5 |
| status | 93/614, 8.1/426, 2.5/369 | 1.8/12.5, 2.0/11.6, 1.9/9.4 |
| T to all running | 1,102/1,477, 197/1,356, 20/467 | 10.8/23.0, 13.2/21.4, 14.6/22.5 |
| appointments kept, with none broken | 131, 122, 89 | 89, 95, 75 |

The simulated hours ran five at once, and were stopped after 35 s. Figures are CPU seconds, or the share of the trace that was done after about 30 s.

| load | 37c61f1 | b2b036e |
| --- | --- | --- |
| `cpu-plain` | 3.6, 4.5, 3.4 | 5.1, 5.7, 5.2 |
| `cpu-idle` | 72%, 88%, 72% | 6.5, 6.2, 6.8 |
| `cpu-20` | 17%, 23%, 17% | 11.4, 13.0, 13.9 |
| `cpu-mixed` | 56%, 71%, 78% | 28.1, 22.4, 20.5 |
| `cpu-urgent` | 8.3, 6.8, 9.5 | 17.6, 15.8, 13.5 |

Four things got worse, and we did not look for the causes: the plain hour, the hour with urgent workflows, the tail at 6,400 a second, and the gap between starts.
`hundred` also kept fewer appointments in each run, so fewer workflows started in it.

## `baseline` and 69afabe

| load and figure | `baseline` | 69afabe |
| --- | --- | --- |
| `agree-far`, promised | 72/108, 67/103, 84/121 | 6.2/14.6, 6.7/14.2, 5.8/13.8 |
| waiting | 24/38, 23/39, 26/48 | 4.8/8.5, 4.4/9.1, 4.3/10.3 |
| gap between starts | 15.6/29.8, 12.2/24.8, 13.0/47.1 | 0.9/5.3, 0.8/6.6, 2.1/7.8 |
| an end to the next start | 375/3,250, 118/2,747, 35/4,467 | 60/1,925, 31/5,020, 61/1,437 |
| `sustained-far`, all | 111/211, 107/198, 100/238 | 8.0/23.4, 8.1/22.2, 7.7/25.0 |
| promised | 127/217, 134/207, 138/242 | 10.5/25.1, 11.1/24.1, 10.2/27.1 |
| `failover-far`, slowest | 1,512, 1,442, 1,374 | 293, 276, 277 |

The p99 of a promise moved by 2 ms between our two sets, which is all that it had seemed to gain on 37c61f1. The median's gain, from 8 ms to 6, holds in both.

`benchmarks/federation 25x` ran once, at 69afabe with seed 833, and had no old run beside it. The host withheld 8 core-seconds. The backlog loaded in 25 s, and the site used 20 cores.
Workflows took 18/202, promises 44/299, a status 7/254 and a listing 30/594, or 5.2 s at worst. The gap between starts was 11/72, and T to all running 64/291. The driver itself lagged by 1/44.

## The uncoupled comparison

Seeds 721 to 725, three days each, written by 37c61f1's generator. Every audit passed.

| measure | 37c61f1 | a6b8b6a |
| --- | --- | --- |
| workflows' mean wait, h | 5.24, 4.72, 4.49, 4.04, 3.94 | 4.93, 5.39, 4.57, 4.24, 3.93 |
| over the slowest uncoupled piece's | 1.08, 1.00, 1.02, 1.01, 1.13 | 1.06, 1.18, 1.00, 1.05, 1.06 |
| the same at p95 | 1.04, 0.85, 1.05, 1.00, 1.15 | 1.00, 1.09, 1.02, 1.01, 1.03 |
| mean, from 256 nodes (105 to 121 a run) | 1.03, 0.98, 1.02, 1.01, 1.01 | 1.15, 1.10, 1.02, 1.01, 1.11 |
| points lost: Basalt | 0.74, -0.04, 0.58, 0.50, 0.44 | 0.57, 0.45, 0.44, 0.45, 0.47 |
| Corvid | 0.50, 0.33, 0.38, 0.14, 0.26 | 0.34, 0.63, 0.21, 0.58, 0.65 |
| Fenwick | 0.18, -0.20, 0.48, 0.31, -0.34 | -0.45, 0.63, -0.13, -0.35, 0.39 |
| Tern | -0.26, -0.36, -0.18, -0.08, -0.12 | 0.16, -0.13, 0.04, -0.14, 0.22 |
| promises withdrawn, of about 26,400 | 38, 38, 42, 29, 47 | 31, 28, 22, 36, 44 |
| CPU seconds for both sides, on a crowded machine | 153, 160, 139, 133, 142 | 354, 339, 310, 323, 312 |

On the same traces `baseline` has mean ratios of 1.13, 1.18, 1.07, 1.14 and 1.13, and from 256 nodes 1.01, 1.06, 1.00, 1.02 and 1.09. At p95 it has 1.07, 0.98, 1.07,
1.07 and 1.13. It costs Basalt 0.44, 0.09, 0.46, 0.44 and 0.50 points, and Corvid up to 0.67.

The overall ratios in the table differ by less than the seeds do, so they show no gain. Wide workflows did worse on three seeds, and better on none. The report does not
show ensembles or the 512 + 64 example by themselves.

## 2df58ee

Seeds 1201, 1202 and 1203, in that order, and p99 in ms. It ran in turn with 37c61f1, and then with `baseline`. Every run in the first set passed its audit.

| load and figure | 2df58ee | 37c61f1 | 2df58ee again | `baseline` |
| --- | --- | --- | --- | --- |
| `agree-far`, promised | 11.9, 12.0, 16.9 | 20.5, 16.5, 16.2 | lost, 14.1, 13.1 | 103, 113, 106 |
| gap between starts | 6.4, 4.6, 8.0 | 7.1, 5.0, 6.0 | lost, 4.5, 5.4 | 30.5, 32.6, 33.2 |
| `sustained-far`, promised | 23.0, 25.6, 26.5 | 27.7, 32.9, 24.2 | lost, 25.8, 25.4 | 276, 222, 199 |
| `failover-far`, slowest | 278, 284, 261 | 396, 417, 380 | lost, 268, 262 | 1,401, 1,404, 1,310 |
| `cut-off-far`, slowest | 357, 339, 477 | 709, 770, 802 | | |
| `half-far` | 41.9, 52.7, 50.4 | 73.6, 108, 78.9 | | |
| 6,400 a second | 9.8, 22.6, 11.1 | 13.7, 15.3, 14.1 | | |
| 16,000 a second | 88.5, 114, 70.2 | 3,020, 1,268, 617 | | |
| `hundred`, answers | 5.8, 5.8, 9.0 | 269, 280, 699 | | |
| `cpu-mixed`, seconds | 27.4, 23.1, 26.4 | unfinished | | |
| `federation 25x`, answers | | | unfinished, unfinished, 93 | |

The federation was stopped after 105 s, which was too short on a starved host. The first stop's error messages pushed that seed's other figures out of the output that was kept.

| seeds 1101 to 1105 | 2df58ee | 37c61f1 | `baseline` |
| --- | --- | --- | --- |
| wait ratio | 1.01, 0.88, 0.92, 0.93, 0.98 | 1.03, 1.02, 0.99, 0.93, 1.16 | 1.07, 1.09, 1.01, 0.93, 1.22 |
| ensembles | 0.96, 1.14, 0.87, 0.82, 1.01 | 1.33, 1.77, 1.22, 1.10, 1.72 | 1.14, 1.76, 0.97, 1.26, 1.92 |
| from 256 nodes | 1.07, 0.99, 1.08, 1.06, 1.02 | 0.98, 0.99, 0.98, 1.03, 1.07 | 1.01, 0.99, 1.03, 0.97, 0.98 |
| points lost on Basalt | 0.49, 0.53, 0.25, 0.79, 0.57 | 0.64, 0.39, 0.79, 0.63, 0.22 | 0.71, 0.26, 0.80, 0.38, 0.54 |

Small workflows gained, and wide ones did not: with five parts, those from 100 nodes went from 0.93 to 1.08, and with ten from 1.25 to 1.60. On the Atlas log, ordinary jobs waited
2.60, 1.55 and 0.98 times as long as uncoupled. We have not looked into that.
