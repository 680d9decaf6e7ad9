# What keeping the order costs

We measured the fixes of E66, E67, E77, E80 to E84, E116, E117 and 5000 together, against c398f71b. Each cell is one simulated run: before, and then after. The seeds were not used in choosing the fixes.

Two days of Harrowgate at a tenth, in direct mode, which leaves out E83's wait:

| Seed | Basalt busy, % | Workflows' mean wait, h | New jobs', h | Most rounds |
| --- | --- | --- | --- | --- |
| 5101 | 97.10, 96.93 | 2.26, 2.27 | 8.33, 8.20 | 1, 1 |
| 5102 | 97.00, 96.48 | 2.03, 2.13 | 8.69, 8.91 | 1, 1 |
| 5103 | 96.82, 97.05 | 3.65, 3.66 | 8.47, 8.57 | 1, 1 |
| 5104 | 97.44, 97.52 | 2.31, 2.27 | 8.92, 8.87 | 1, 1 |
| 5105 | 95.94, 96.64 | 1.85, 2.10 | 8.45, 8.55 | 1, 1 |

All of Harrowgate in full mode, for 20 s of 60 workflows a second, with jobs that are 60 times shorter and the real horizon:

| Seed | Basalt busy, % | In tentative holds, % | Joint starts | Jobs started | Moves for each workflow | Most rounds | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5101 | 99.17, 99.55 | 0.02, 0.04 | 427, 452 | 1,595, 1,492 | 1.5, 2.1 | 2, 2 | 68, 83 |
| 5102 | 99.06, 97.64 | 0.06, 0.07 | 366, 446 | 1,451, 1,420 | 1.9, 2.6 | 2, 2 | 74, 92 |
| 5103 | 99.25, 99.26 | 0.04, 0.06 | 382, 457 | 1,299, 1,253 | 2.1, 2.7 | 2, 2 | 75, 86 |
| 5104 | 98.97, 99.35 | 0.04, 0.06 | 431, 445 | 1,331, 1,215 | 1.7, 2.3 | 2, 1 | 69, 97 |
| 5105 | 98.96, 98.75 | 0.04, 0.06 | 446, 518 | 1,669, 1,518 | 1.5, 2.3 | 1, 1 | 72, 97 |

So nothing chases, and tentative holds stay far below 5%. Under churn, promised workflows get more of the room that comes free, for about 40% more moves and a quarter more CPU. The host was shared, and none of this was timed on real processes.
