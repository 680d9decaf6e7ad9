# When a workflow may book, and what it may keep free

## The problem

A workflow should wait as long as its slowest piece would as an ordinary job, and strand nothing. If it books at once it
jumps the queue. If it waits for its turn, a wide one loses the draining that an ordinary wide job gets: the scratch model
behind the starting design had wide workflows wait 2.6 to 3.8 times too long at a 15-minute horizon, and 7 to 20 times at 3.

## The first design

- A waiting part sits in the child's queue at its rank, and keeps a reserved start like a job: a *shadow*. When its turn
  comes it nudges the parent, and then keeps nothing, because its partners may not be ready for days.
- A held part claims freed room at its rank. While its partners cannot follow, it claims only a *step*, a quarter of its
  wait, so that two busy clusters can pull T in by turns.
- The horizon is 15 minutes.

## The comparison

Commit 928d99a has every rival behind `TUTTI_DESIGN`. Each run is three saturated days of Harrowgate from `tutti gen`,
beside the same trace uncoupled. Ratios are of mean waits. Points are utilisation less the uncoupled run's.

On seed 1, with a backlog that sank to 29,000 jobs:

| design | all workflows | 256+ nodes | ordinary jobs | Basalt | Corvid | moves |
| --- | --- | --- | --- | --- | --- | --- |
| hold at once, never move | 1.38 | 1.21 | 0.75 | -8.87 | -10.03 | 0 |
| hold at once, move | 0.46 | 0.50 | 0.93 | -1.02 | -1.13 | 3.8 |
| 5 min, never move | 1.02 | 1.33 | 0.91 | -3.43 | -4.08 | 0 |
| 1 h | 0.97 | 0.99 | 0.96 | -0.75 | -0.86 | 2.9 |

On seeds 1 to 3, as ranges:

| design | all workflows | 256+ nodes | Basalt | worst cluster | moves |
| --- | --- | --- | --- | --- | --- |
| 15 min | 1.00-1.09 | 1.02-1.14 | -0.94 to +0.23 | -0.94 | 1.9-2.2 |
| 10 min | 1.14-1.19 | 1.03-1.16 | -0.62 to -0.11 | -1.24 | 1.6-1.8 |
| 5 min | 1.07-1.15 | 0.96-1.11 | -0.59 to +0.10 | -0.85 | 1.3-1.7 |
| 2 min | 1.14-1.17 | 1.01-1.07 | -0.52 to +0.33 | -0.90 | 1.0-1.1 |
| 5 min, claim all freed room | 1.17-1.20 | 1.06-1.09 | -1.10 to -0.23 | -1.10 | 1.1-1.5 |
| 5 min, no step | 1.06-1.19 | 1.04-1.10 | -0.43 to +0.02 | -0.81 | 1.2-1.4 |
| 5 min, move after backfill | 1.04-1.16 | 1.05-1.11 | -0.64 to +0.04 | -0.79 | 1.1 |
| 5 min, no shadows | 1.00-1.04 | 1.10-1.14 | -0.58 to +0.16 | -0.86 | 1.2-1.6 |

On seeds 11 to 13, with a backlog that stays near 39,000:

| design | all workflows | 256+ nodes | Basalt | worst cluster | promised at once |
| --- | --- | --- | --- | --- | --- |
| the first design | 1.01-1.27 | 1.01-1.06 | -0.28 to -0.01 | -0.89 | 47-52% |
| 15 min, no step | 1.03-1.20 (two seeds) | 1.06-1.07 | -0.58 to -0.32 | -0.58 | 45-47% |
| 10 min, no step | 1.01-1.10 | 1.01-1.05 | -0.39 to -0.16 | -0.62 | 42-47% |
| 5 min, no step, no shadows | 0.99-1.07 | 1.04-1.06 | -0.34 to -0.23 | -1.13 | 35-40% |
| 10 min, no step, wide shadows | 0.97-1.13 | 0.99-1.04 | -0.67 to -0.29 | -0.81 | 42-47% |
| **5 min, no step, wide shadows** | **0.99-1.07** | **1.00-1.05** | **-0.41 to -0.17** | **-0.77** | 37-41% |

The last is the default. It had the narrowest ranges, and a short horizon also lets a flood book less ahead of a newcomer.
Runs are chaotic: one change of policy moves a cluster by about 0.3 points and the ratio by about 0.05 either way, so only
the large differences here are sure.

**Naive query-then-reserve** ends at the same T, so we counted the refusals that it would have met, from the real quotes at
5 minutes. It took 1.012 to 1.023 rounds on average and 3 at most, where windows took exactly 1. That flatters it: no plan
changed between its rounds, and it was spared collisions between workflows. Waiting for a turn removes most of the chase by
itself, since a part at the front has few gaps behind it.

## Wrong guesses

- **The step.** I was sure that two busy clusters would never move a start without it. They do, because jobs end so often
  that both soon have room at once. The step only left nodes idle, so it went, and the code got shorter.
- **Shadows for everyone.** They fix wide workflows, as hoped. But narrow shadows raised the mean wait by about a tenth on
  the first seeds. The likely cause is that they keep gaps from workflows whose partners are ready.
- **Wide workflows need shadows badly.** Without any they waited 1.04 to 1.14 times as long, and not 7. Judging the turn
  part by part, and not counting parts that wait for their partners as work ahead, had already removed most of the harm.
- **Moving before backfill matters.** The difference is within the noise. It stays, because it is the fair order.

## Two livelocks and some churn

All three showed as counts that were too high, and none broke a promise.

1. Three clusters ran 10,000 passes in each simulated second. From the counts, it was workflows that ranked in opposite order
   on two clusters: asked about together, each kept the other out of the front. Declined together, both nudged at once. Now a
   part overlooks undecided parts if it is the oldest of them, and waits a second after being put off.
2. An ensemble had a gap now on one cluster and a gap in 15 minutes on another. Each member's turn had come, they never met,
   and all 1,000 were asked about every 30 s. After one such miss, a part nudges only from the front, or if it fits now.
3. One workflow was promised a start and lost it 542 times in a row. The check for admin priority planned without spare nodes,
   and saw a priority job where the real plan had room. The first fix made a hold yield only if
   some higher job then started sooner. Two of the next five seeds still lost over 200 promises: a hold's own spare delayed the
   job, and the hold moved into the room that this opened. Spares now give way to a higher priority first.

## What is left

The ratio sits a little above 1, and on one seed in five near 1.2. There the extra wait fell on ensembles and on users in the
middle of the order, and not on the busiest. Uncoupled, each of their small pieces can backfill whenever its own cluster has a
gap. Coupled, they need gaps at the same moment. Crediting a part for a gap that it could not use would close this, but only
by putting it ahead of higher jobs later, which breaks promise 4.

After arrays, dependencies and windows were added, seed 501 gave the same record, byte for byte, as the first release. Seeds 501 to 505
gave ratios of 1.04, 1.22, 0.89, 0.98 and 1.02, and cost Basalt 0.64, 0.17, 0.51, 0.94 and 0.35 points. So the earlier five seeds had
understated the spread of both, and the better median is luck and not a gain.

Booking and cancelling is not charged, and it does drain nodes. In `fairness/`, a user who cancelled a 64-node booking at the
moment of each submission waited 6.0 minutes, and 9.7 without the trick. That looked like a loophole until we ran the
control: with an ordinary job as the decoy the wait was 4.5 minutes. It is a property of reserved starts, and not of coupling.
