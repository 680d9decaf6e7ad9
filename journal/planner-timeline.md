# Blocks of steps, searched from the far end, with hints shared across sizes

## Problem

A pass gives every queued job its earliest start, and passes over the front of the queue run thousands of times a
second. The yardstick was a synthetic problem: 6,000 nodes, 304 running jobs, and queues of 24,000 and 240,000 whose
starts were known. A sorted array, scanned from now for each job, is quadratic on it. The goal was 50 ms and 0.7 s, with
clusters of two node classes nearly as fast.

## What was tried

Find, Take and Reserve for every job, on one core of a busy shared machine. Each figure is the best seen in two rounds of
several runs, except those marked *, which come from one benchmark run. On one class, the array scan and the chosen
planner both give the known starts. "Two" splits the nodes 4,500 and 1,500, and ties a fifth of the jobs to the smaller
class.

| Structure | 24,000 | 24,000, two | 240,000 | 240,000, two |
| --- | --- | --- | --- | --- |
| Two sorted arrays, in Go | 378 ms* | | 52.6 s* | |
| Blocks of 64 with bounds, no hints | 453 ms* | | 39.0 s* | |
| + hints from jobs of the same size | 40 ms | 48 ms | 684 ms | 904 ms |
| + hints from every smaller size (**chosen**) | 27 ms | 33 ms | 321 ms | 424 ms |
| Chosen, without the scans for one or two classes | 34 ms | 51 ms | 414 ms | 668 ms |
| Chosen, blocks of 16 | 25 ms | 32 ms | 332 ms | 453 ms |
| Chosen, blocks of 32 | 24 ms | 30 ms | 320 ms | 411 ms |
| Chosen, blocks of 128 | 31 ms | 35 ms | 370 ms | 412 ms |

`go test ./internal/scheduling/plan -bench .` repeats the first and the chosen row on generated work of the same shape.

## What we chose, and why

**Hints do nearly all the work.** Within a pass room only shrinks, so a start that was ruled out for one job is ruled out
for any job that is no smaller and no shorter. The queue has 1,346 distinct sizes, and a rare size learns little from its
own kind. A Fenwick tree over size, with a staircase over length in each entry, lets it learn from all smaller ones. That
halved the long plan. Failed searches leave hints too. Releasing nodes drops them all.

**A window is checked from its far end.** What fits is the sum of each class's minimum over the window. With two classes a
window can fail although each of its instants has room, so "skip past the step that is too low" does not apply. Going
backwards, the first step at which the running minima fail rules out every start up to it, for any number of classes or
needs.

**Blocks are for changing and copying.** A reservation moves at most two blocks' steps, and shifts those between by an
offset. Copying 12,000 steps for a new pass took 7 to 11 µs with blocks of 64, and 16 to 22 µs with blocks of 16. Searches
hardly care, so 64 stayed.

**Several needs are a flow.** Greedy assignment can refuse two pieces on one cluster that fit. Of the splits that fit, we
take the lexicographically best, because the audit has to arrive at the same one by other means. The reference planner
does so by Hall's condition and bisection.

## Wrong guesses

- We expected block bounds to speed up the search by themselves. Without hints they are no better than the plain array at
  24,000 jobs, and only a quarter better at 240,000.
- Binary search was 15 to 20% of the profile, so we made it branch-free. It gave 27 against 27 ms and 321 against 328 ms,
  which is within the noise, and we took it out. The table was measured with it in.
- The first version had one general scan for any number of classes, and two classes cost half as much again as one.
  `pair.go` repeats the two scans with the counts in registers. It is the only logic here that is written twice.
- Our first array scan took 584 ms, which flattered the planner. Tighter loops brought it to 378 ms. A C++ one has been
  measured at 150 ms and 29.5 s, so against that the gains are nearer 5 and 90 times than 14 and 160.

No balanced tree was tried.
