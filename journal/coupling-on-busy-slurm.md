# What coupling costs on busy Slurm, and why

This is the baseline for a new design of the bridge. It is `go run ./benchmarks/busy-slurm` at 2717e910, on seeds 1 to 5, with two clusters of 128 nodes in [the simulator](slurm-in-the-simulator.md).
Ratios are of sums over the seeds. A workflow that never starts counts with its wait so far.

| | `short` | `behind` | `hours` |
| --- | --- | --- | --- |
| limits | 4 to 20 min | the same | 1 to 5 h |
| workflows rank | near the top | behind up to 150 jobs | near the top |
| workflows | 204 | 204, of which 112 never start | 102 |
| mean wait, and uncoupled, s | 65, 53 | 1,046, 1,071 | 619, 971 |
| **wait ratio,** and its range over the seeds | **1.24,** 0.73 to 2.20 | 0.98, 0.89 to 1.02 | 0.64, 0.39 to 1.03 |
| the same from 8 nodes | 1.55 | 0.98 | 0.56 |
| wait where the pieces alone start within 5 s, s | 31 | none do | 277 |
| ordinary jobs' wait ratio, for the workflows' owners | 1.07 | 0.91 | 1.01 |
| points of utilisation lost, and those at the gate | 1.2, 0.5 | 1.1, 0.2 | 0.1, under 0.05 |
| late starts, and promises taken back | 0, 0 | 0, 0 | 0, 0 |
| the bridge's calls a second | 6.8 | 6.8 | 5.3 |

## Where the wait goes

| Mean seconds | `short` | `behind` | `hours` |
| --- | --- | --- | --- |
| until a first start is agreed | 3 | 529 | 28 |
| in holds that were given up | 0 | 21 | 1 |
| with a hold, until its last reservation has been agreed and has begun | 50 | 489 | 580 |
| from then to the scripts' start | 12 | 6 | 11 |
| *not a wait:* the first T less the real start | 281 | 2,639 | 3,531 |

- **The fixed cost is 12 s, and not 40.** It is the pilot's start, one save of 6 s at the gate, and the 2 s of arming. On `short` it is the whole of the excess.
- The 31 s where plain pieces start at once are that, 3 s to agree, and 16 s with a hold. On `hours` the same few workflows wait for minutes, so that last part grows with the jobs, and is no fixed time.
  The main scheduler starts the top job on any free nodes, whatever backfill has planned. A hold needs room for its limit and the lead time, clear of every higher job's plan and guess, on both clusters at once. We did not separate those.
- [Testing holds](testing-a-hold.md) costs 8 s on `short`: before it the ratio was 1.09, with 3 s in lost holds. Holds that are given up now cost little, but in a long queue.
- **The first T is no forecast.** It is at the running jobs' limits, and the start comes after a fifth or a sixth of that. Moves do all the work.
- In `behind`, half of the wait comes before any hold, when nothing keeps the workflow's place.

## What to beware of

- **A ratio under 1 is not a gain for the site.** A reservation keeps its place, while a plain job sinks with its owner's fair-share. That is our reading of `hours`, where one seed's control waited 2,391 s. Judge a design by ordinary jobs' waits too.
- One seed says nothing: on `short` they run from 0.73 to 2.20. Five give about a tenth either way at best, so a goal of 1.1 needs twenty or more.
- The simulator was 12% too kind to Tutti on short jobs. Its error with jobs of hours is not known, since no real run was that long.
- `behind` ends too soon for its queue, which pulls its ratios toward 1.
- At 6,000 nodes only [a burst](slurm-in-the-simulator.md#at-6000-nodes) has been played. Hours there wait for a cheaper bridge.
