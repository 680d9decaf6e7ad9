# Promising from further off

## The problem

A workflow should wait as long as its slowest piece would alone. At be0a0df, on Harrowgate, the mean was 1.06 times that, where 37c61f1 had 1.02. Ensembles had never been
measured, and were at 0.9 to 1.7. On twelve clusters of 400 nodes, five parts waited 1.21 times as long and ten 1.60, and nobody knew why those clusters lost utilisation.

```sh
tutti gen --duration 3d --seed 701 -o t.jsonl   # to 704
tutti gen site --clusters 12 --scale 0.48 -o s.toml
tutti gen --site s.toml --duration 2d --seed 801 --pieces 5 --workflows 60/h --backlog-workflows 160 --ensembles 0 -o t.jsonl   # to 803
```

For ten parts the rate and the backlog are halved. The small site is four days of Harrowgate at a tenth, on seeds 1 to 4. All these seeds were tuned on, and
[the manual](../docs/performance.md) has new ones. A loss is in points of utilisation, beside the uncoupled run.

## Where the wait accrues

On Harrowgate, 87 to 90% of all waiting is of workflows that would wait over 8 hours even uncoupled. Their owners have used their share. The half that would start within
6 minutes add only 0.003 to 0.006 to the ratio, and the time from a promise to the start is minutes for all. So the mean is not about how fast parts meet, but about
how much the busiest users get through.

All of the rise since 37c61f1, 0.04 on each of two seeds, fell on workflows that wait over 2 hours, and before their promise. Joint starts are the likely cause: such a workflow used to take the room of a higher
one whose partners were not ready, which promise 4 forbids. Their age is not the cause. On the small site the ratio was 1.20 with or without surveys ten times as often.

Alone, a small piece starts in the first gap that comes up, whatever its rank. Together the pieces need gaps at one moment. Until the joint start is promised, every arrival of a lighter
user pushes it back. No scheduler that keeps order can give a workflow the gaps that its pieces would have had at different times. What it can do is promise sooner. A hold at the workflow's rank
delays no job that is queued, promise 4 lets it stand against later arrivals, and from then on T only falls. How far off a start may be promised is the *reach*.

## Two and three parts

| who gets a reach | seeds | ratio | ensembles | Basalt's loss | worst other |
| --- | --- | --- | --- | --- | --- |
| nobody, at 37c61f1 | 2 | 0.94 | 1.25 | 0.56 | 0.55 |
| nobody | 4 | 0.98 | 1.30 | 0.44 | 0.53 |
| parts up to 1/32 of a cluster, 1 h | 2 | 0.89 | 1.07 | 0.63 | 1.05 |
| the same, 3 h | 2 | 0.87 | 0.93 | 0.84 | 0.68 |
| the same once each part has had its turn, 12 h | 4 | 0.86 | 0.84 | 0.73 | 1.24 |
| that, for parts up to 1/512 | 4 | 0.91 | 0.93 | 0.59 | 0.78 |
| **that, or up to 4 nodes** | 4 | 0.91 | 0.91 | 0.60 | 0.70 |

Every row lies near one line: a tenth off the ratio costs about 0.2 points. We took the mildest that brings ensembles in, since the bolder ones came near the limit of 1 or passed it.
An ensemble's figure is mostly that of one busy owner, and is chaotic. Seed 701 gave 0.91 with a reach of 12 h, and 1.40 with the 8 h that two parts now get.

A reach for everyone is also a loophole. In `fairness/`, a busy user who added one node of an idle cluster to each job waited 8.5% less. Waiting until each part has had its turn closes
that, since such a workflow starts at its one busy part's turn anyway. For the same reason only busy clusters count toward many parts.

## Five and ten parts

Here that rule comes too late: the last part's turn is when the uncoupled wait ends. Cells have the ratio, and the mean loss of the eleven clusters without the wide pieces.

| who gets a reach | 5 parts, three seeds | 10 parts, seed 801 |
| --- | --- | --- |
| nobody, at 37c61f1 | 1.57, 0.37 | 2.02 |
| nobody | 1.48, 0.44 | 2.00 |
| once each part has had its turn, 12 h | 1.20, 0.65 | 1.45, 0.83 |
| **at once, 3 h for each part but one** | 1.12, 0.70 | 1.40, 0.75 |
| 36 h, with twice the allowance | | 1.37, 0.81 |
| and parts up to 1/12 | | 1.27, 0.94 |
| every narrow workflow at submission, with no allowance | | 1.14, 0.84 |

We kept that row, as 4 h for each part whatever their number. Wider parts would bring ten near its target, but lose nearly a point on average.

**What cannot be removed.** The last row is the earliest that a narrow workflow can be promised. Even there, the 82% of workflows that would wait under 2 hours uncoupled add 0.20 to the ratio.
They are at the front already, and wait for ten clusters to have a node free at once by their limits. The row gets to 1.14 only by serving the longest waiters 30% sooner than their pieces
alone, with holds 13 hours ahead, and it lets a flood book any amount. So about 1.2 is the floor for a policy that favours nobody. That is a measurement of one policy, and no proof.

The **allowance** bounds what is held by reach: one horizon of a cluster's work for each owner, and four in all. It used to be one in all, wide holds included, so that a single wide hold
switched reach off for everyone. The parent also used to ask blindly after each survey, and 31,000 of its 52,000 rounds were put off. Now the child nudges, within the allowance, and 11,000 are.

## What the idle nodes are kept for

Every five minutes we laid each cluster's plan down a span at a time, and charged each idle node to the first span that took it within two hours. Narrow holds were laid last. Five parts, seeds 802 and 803:

| points idle, for | eleven clusters: uncoupled | no reach | reach | the one with wide pieces: uncoupled | no reach | reach |
| --- | --- | --- | --- | --- | --- | --- |
| jobs and wide holds that are gathering nodes | 2.32 | 2.38 | 2.57 | 3.16 | 3.72 | 4.32 |
| narrow holds | | 0.16 | 0.32 | | 0.29 | 0.51 |
| waiting parts | | 0.10 | 0.06 | | 0.24 | 0.08 |
| spares | | 0.03 | 0.03 | | 0.08 | 0.07 |

So the rise since 37c61f1 was the reach itself, and one seed: without it, three seeds lose 0.44 where 37c61f1 loses 0.37. Half its cost is narrow holds whose node comes free before their partners'. The other half is
that short pieces, which would have filled the gap in front of a wide job, have already run.

The cluster with the wide pieces loses 1.1 points at 37c61f1 too, and 2.0 on one seed. In a third run, 0.74 points there were wide holds that had all their nodes, and waited for a partner's.
It is also noisy. Two builds' *uncoupled* runs of one trace differ by up to 0.58 there, and the worst of twelve clusters by 0.4 or so.

## What did not help

| tried | result |
| --- | --- |
| A wide hold keeps the room that comes free, though its partners cannot follow | small site: 1.23 against 1.17, and 0.5 points more lost |
| The narrow partners of a wide part do that, in the last 30 minutes | five parts: 1.17 either way, and 0.66 against 0.58 |
| Holds look for a move twelve times as deep | 1.13 against 1.12, and 0.74 against 0.62 |
| That, and they rest 3 s after a failed move, not 60 | 1.15 against 1.14, and 0.56 against 0.68, for over three times the passes |
| A part may nudge from within the horizon after its quotes were apart | small site: 1.19 against 1.17 |
| No promise from the front for a start over 30 minutes off | small site: 1.01 against 1.17, but wide workflows 1.37 against 0.98 |

We were sure that the unexplained loss was a fault in some later change, and had tried without joint starts, fallbacks, spares, loans and lazy passes. It took three seeds and the count above to see that there was none.

## Wider parts

On clusters of 200 nodes a narrow part had at most 6, so most workflows of five parts had no reach. These are two days on twelve such clusters, with seeds 3311 to 3313. Uncoupled, they wait 107 minutes and nodes are 97.7% busy.

| parts up to | allowance | mean wait in minutes | busy | median error of the first T after an hour's wait, in hours |
| --- | --- | --- | --- | --- |
| 1/32 | as it was | 150 | 96.97 | 1.3 |
| 1/32 | four times | 147 | 96.96 | 1.6 |
| **1/12** | as it was | 140 | 96.95 | 2.7 |
| 1/12 | four times | 128 | 96.84 | 5.1 |
| 1/12, and failed moves rest 5 s at most | four times | 130 | 96.90 | 5.1 |
| 1/8 | twice | 133 | 96.87 | |
| 1/6 | twice | 132 | 96.85 | 4.0 |

We took the row that is free. The better ones let a flood hold two to four times as much ahead of a newcomer, and make the first T worth still less. On Harrowgate it changed nothing in 16 hours.
At a tenth of that, on five seeds, workflows waited 141 minutes and nodes were 96.35% busy, beside 146 and 96.23.

We also gave a reach of 2 h to every workflow that had waited 30 minutes, of any width, with four times the allowance. At a tenth of Harrowgate, on three seeds, waits fell from 143 minutes to 129 and nodes were 0.1 points less busy.
That was not kept, for the same two reasons.

**Notice.** On Harrowgate, a workflow that has waited an hour is first promised a start 3 minutes before it runs, at the median, and that T is 39 minutes late. In a run with a larger allowance, those that had waited six hours got 16 s.
Those most likely start in a gap that has just opened. Only an earlier promise, with a later T, or idle nodes could give them more.
