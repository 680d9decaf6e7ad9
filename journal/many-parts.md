# Workflows on many clusters

## The problem

On twelve clusters of 400 nodes, a workflow on five waited 1.47 times as long as its slowest piece alone, and one on ten 2.02 times. Joint starts hardly
changed that.

```sh
tutti gen site --clusters 12 --scale 0.48 -o s.toml
tutti gen --site s.toml --duration 2d --seed 801 --pieces 5 --workflows 60/h --backlog-workflows 160 --ensembles 0 -o t.jsonl
```

The rates fall with the pieces, so that the count of pieces stays the same. Every figure here is that one seed, which the choice was tuned on.

## The cause

Most pieces have one or two nodes. Alone, such a piece starts in the first gap that comes up, whatever its rank, and each has its own hours in which to be lucky.
Together they need a gap on every cluster at one moment. So the workflow in effect waits until it is at the front everywhere. Its joint start is a fair
place, but until it is promised, every arrival of a lighter user pushes it back. We infer this from what cures it, and did not measure it apart.

No scheduler that keeps order can give the workflow the gaps that its pieces would have had at different times: that means starting it ahead of higher jobs.
What it can do is promise sooner. A hold at the workflow's rank delays no job that is queued, and promise 4 lets it stand against later arrivals.
We have no bound on how much of the remaining gap that could remove.

## Options

Each cell has the wait ratio, and the mean points of utilisation lost.

| a workflow is promised once its joint start is within | 2 parts | 5 parts | 10 parts |
| --- | --- | --- | --- |
| 37c61f1 | 1.14, 0.29 | 1.47, 0.37 | 2.02, 0.58 |
| the horizon, with joint starts | 1.09, 0.62 | 1.41, 0.70 | 2.00, 0.61 |
| 3 horizons for each part but one | 1.08, 0.61 | 1.26, 0.98 | 1.50, 1.01 |
| 12, times the root of that count | 1.03, 0.83 | 1.16, 0.99 | 1.45, 1.03 |
| 12 for each, if no part has over 1/64 of its cluster | 1.02, 0.67 | 1.20, 0.74 | 1.52, 0.82 |
| the same at 1/32 | 0.99, 0.72 | 1.16, 0.72 | 1.45, 0.85 |
| **and only while under one horizon's work is held** | 1.03, 0.64 | **1.21, 0.85** | 1.60, 0.81 |

Wide parts caused the loss of utilisation, and narrow ones the gain. The last rule costs ten parts 0.15, but without it a flood could book hours ahead of every newcomer.

On Harrowgate, with two or three parts, that rule took the ratio from 1.05, 1.15 and 1.06 to 0.96, 0.95 and 0.99 on three seeds. It also took Basalt's loss on the second
from 0.63 to 1.06 points, past the limit. So it applies from four parts on.

## Not explained

The mean loss on these small clusters is about 0.3 points more than at 37c61f1, and the cluster that has most of the wide pieces loses 2.4 to 4.2, where it lost 2.1.
We were sure that joint starts were the cause. They are not: without them the loss was 0.56 and 0.63. Nor did it go without fallbacks (0.61, 0.76), without spares (0.55, 0.66),
or with overdue joint starts dropped (0.61, 0.61). With no passes put off and no loans for absent nodes it was 0.45 and 0.64. Runs differ by about 0.1 by chance.

Part of the worst cluster's figure is its reference. It is 92.2% busy, where it was 92.7%, while its uncoupled run rose from 94.8% to 95.7%. It has 42 pieces that each want a third of it.
Over all twelve, the coupled runs are 0.2 to 0.4 points less busy than at 37c61f1, and the uncoupled ones are the same to about 0.1.
