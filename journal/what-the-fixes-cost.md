# What the fixes cost

Many bugs were fixed after the release 1eb30806, with no speed work. We measured the README's figures again, to learn what that cost.

**The timed figures show no cost that three runs can tell from chance:** each median at e8b8a5b4 lies within the release's range. Those ranges are wide, so a small cost could hide in them.
Two figures were worse on all three seeds: the gap between starts (a median of 9.9 ms against 6.8), and T at 400 a second (49.6 against 47.3). We did not look for a cause.

**The cost in waits and utilisation is unknown,** because no simulation of e8b8a5b4 finished in the time allowed. Fixes that came after e8b8a5b4 were not measured at all.

## Real processes

The two commits ran in turn, the release first, on a virtual machine with 32 AMD EPYC cores, with no warm-up. `GEN` was the release's program, so both played the same traces, except in `facilities`, which draws a new one each time.

```sh
export SEED=5401 # then 5402 and 5403
DURATION=10s benchmarks/harrowgate agree-far sustained-far failover-far
DURATION=5s benchmarks/harrowgate peak
benchmarks/facilities 20 16
```

These are all the runs, in their order. Times are p50/p99/max in ms.

| | 1eb30806, 5401 | e8b8a5b4, 5401 | 1eb30806, 5402 | e8b8a5b4, 5402 | 1eb30806, 5403 | e8b8a5b4, 5403 |
| --- | --- | --- | --- | --- | --- | --- |
| T, `agree-far` | 6.7/12.7/16.3 | 7.3/12.4/14.3 | 6.6/19.7/27.9 | 6.9/18.7/37.8 | 7.5/59.4/66.4 | 34.6/81.1/87.8 |
| gap between starts | 0.7/6.3/28.9 | 0.9/6.5/7.2 | 0.5/6.8/10 | 1.2/9.9/15.9 | 1.1/12.1/24.3 | 4.8/20/24.3 |
| T, `sustained-far` | 17.2/47.3/54.9 | 17.6/49.6/70.5 | 12.8/37.6/46.5 | 17/47.9/54.4 | 23/59.5/82.2 | 41.6/87.2/106.4 |
| any answer, `sustained-far` | 12/44.4/54.9 | 12.5/45.9/70.5 | 9.5/34.6/46.5 | 11.9/43.3/54.4 | 14.7/54.1/82.2 | 26.9/77.6/106.4 |
| any answer, `failover-far` | 12.3/206.9/342.7 | 12.7/193.6/326.4 | 9.8/227.9/323.5 | 11.3/199/294.2 | 34.6/362.5/533.8 | 22.7/206.9/347 |
| any answer, `peak` | 9.4/31.7/50.4 | 8.8/24.8/41.2 | 13.3/37.6/82.9 | 10.2/43.1/81.4 | 3,040/8,613/9,547 | 8.8/33.6/57.9 |
| T, `facilities` | 99.7/103.1/107.6 | 99.7/103.3/105.6 | 99.3/103.4/107.5 | 101.9/128.5/137.2 | 106.6/138.6/144 | 99.8/104.1/107.5 |
| gap between their starts | 23.5/25.2/25.4 | 23.6/25/26 | 23.4/25/25 | 23.7/35.4/36.6 | 24.2/34.1/39.7 | 23.5/25.3/25.9 |
| seconds of CPU | 636 | 660 | 607 | 650 | 753 | 7,774 |
| seconds that the cores waited for the host | 4 | 1 | 2 | 40 | 670 | 1,127 |

The last column's two totals include the simulations below. No load failed, and none had a needless election. On the first two seeds, e8b8a5b4 used 4% and 7% more CPU.

The host was busy during the third seed. That is the likely cause of its bad figures on both commits, such as the release's 8.6 s in `peak`. We kept those runs, and did not repeat them.
So most medians are the worse of two quieter runs.

The README had 15 ms and 42 ms for T, from 82c7c659. The release itself gave 20 and 47 here, so the rise to 19 and 50 is no measure of the fixes.

## Simulations

`benchmarks/coupling harrowgate` and `target` ran at e8b8a5b4 on seeds 5301 to 5305, all ten side by side, after the last timed load. **All ten were stopped at our limit of 11 minutes, with no result.**
The limit was a wrong guess: two of these seeds had [outlasted twelve minutes](why-the-figures-miss.md) before, and the host was busy. These runs cannot say whether the simulator has also become slower.

These are the release's figures, from a separate run on another machine. They replaced a2f17fc4's for Harrowgate, and match 82c7c659's for the target.
Waits are those of all workflows, those in ensembles, those from 256 nodes, and new ordinary jobs. Points are lost on the site, and on its worst cluster.

```text
harrowgate 5301: waits 0.92 0.73 1.067 0.919, lost 0.52 0.7, late 5/26074, notice 387, error 363
harrowgate 5302: waits 0.986 0.76 1.044 0.921, lost 0.33 0.55, late 0/26716, notice 209, error 354
harrowgate 5303: waits 0.934 0.592 1.008 0.913, lost 0.08 0.51, late 8/26652, notice 146, error 261
harrowgate 5304: waits 1.005 0.762 1.022 0.924, lost 0.02 0.45, late 6/26701, notice 468, error 326
harrowgate 5305: waits 0.927 0.765 1.068 0.917, lost 0.44 0.63, late 4/26934, notice 284, error 412
target 5301: waits 0.984 1.044 1.02 0.952, lost -0.41 0.91, late 0/3235, notice 134, error 245
target 5302: waits 0.992 1.194 0.976 0.947, lost 0.84 1.71, late 0/3860, notice 170, error 410
target 5303: waits 1.008 0.963 0.992 0.963, lost 0.78 1.58, late 1/3561, notice 139, error 322
target 5304: waits 1.007 1.075 1.021 0.971, lost -0.23 0.79, late 0/3401, notice 135, error 240
target 5305: waits 1.026 1.202 0.985 0.96, lost 0.6 1.62, late 0/3936, notice 177, error 393
```

With no limit on their time, the same traces ran at c261a5a2. The manual has these. Harrowgate's median wait ratio rose from 0.93 to 0.96 and its worst from 1.005 to 1.09, while the target's fell from 1.007 to 0.999. The seeds moved both ways, by up to 0.1, so five cannot show whether the fixes cost anything there. Harrowgate's median notice fell from 284 to 197 s, and was lower on every seed but one.
At afbd277e, on three seeds, Harrowgate had a wait ratio of 1.03 (0.95–1.03), 1.05 from 256 nodes, and 0.56 points on its worst cluster.

```text
harrowgate 5301: waits 0.963 0.74 1.066 0.926, lost 0.44 0.55, late 4/26122, notice 343, error 297
harrowgate 5302: waits 0.889 0.838 1.041 0.896, lost 0.36 0.5, late 1/26983, notice 197, error 321
harrowgate 5303: waits 0.991 0.691 1.079 0.915, lost 0.42 0.96, late 5/26524, notice 246, error 359
harrowgate 5304: waits 1.086 0.867 1.017 0.94, lost 0.1 0.49, late 3/26680, notice 126, error 200
harrowgate 5305: waits 0.934 0.532 1.012 0.91, lost 0.19 0.48, late 5/26818, notice 120, error 295
target 5301: waits 1.008 1.023 0.968 0.945, lost 1.49 2.14, late 1/3174, notice 137, error 255
target 5302: waits 0.976 0.868 0.974 0.951, lost 0.33 1.47, late 0/4015, notice 152, error 440
target 5303: waits 1.002 1.13 0.995 0.959, lost 0.94 1.6, late 0/3414, notice 138, error 261
target 5304: waits 0.989 1.018 1.082 0.971, lost 0.13 0.85, late 3/3504, notice 136, error 253
target 5305: waits 0.999 0.925 0.995 0.962, lost 0.42 1.2, late 0/3889, notice 163, error 359
```

## Epochs, waiting epilogs and ordered stops

These changes add about 10,000 lines to the program, so we timed its turnover before and after them. The load keeps 6,000 two-part workflows of no length unfinished for 15 s, on two clusters of 2,000 simulated nodes. The runs took turns on an idle machine with 32 cores.

| Commit | Workflows finished a second |
| --- | --- |
| 7bc4224b | 3,101, 3,591 and 3,476 |
| 5b22ad7b | 3,241, 3,674 and 3,407 |

The difference is inside the noise. The load has no epilogs, scripts or restores, so it shows only that others do not pay for those.
