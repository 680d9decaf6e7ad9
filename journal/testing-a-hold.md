# Testing a hold before it is promised

This closes G17.

## The problem

A hold on Slurm was promised after 6 s, and then tested against backfill's next pass for 40 s more. If it failed, the whole attempt was given up. A move let go of the old reservation first, so it took a sound promise with it.
On five busy real runs, 34 starts were given up so, and 7 of 344 workflows then started later than a T that they had been shown. The rest were saved only because a first T is minutes too late.
Behind 150 more jobs it was 53 and 15, among 55 workflows. [The simulator](slurm-in-the-simulator.md) showed the same at its first try.

We had blamed only moves. First holds fail too, so keeping the old reservation would have mended half of it.

## The rule

**No start is promised before its reservation has passed.** A first hold is committed as before, but the bridge does not confirm it, and so the parent does not show it. A move is not answered, so the old reservation stands.

Two things keep that short. A pass is known by any job's plan changing, which costs no call. And a reservation that is about to begin needs only the plans that there are, which is all that it used to get before its piece started.
A move waits for at most 20 s if no plan changes, since a partner on Tutti's own cluster may keep an undecided hold for only 30 s. If a higher job still has no plan then, the move is tried again.

## The options

Each was played on three traces, with four seeds of the simulator. A mean's error is about 3 s.

| Design | A workflow's wait, s | Ordinary jobs', s | Late starts in a run |
| --- | --- | --- | --- |
| As it was | 65 | 32 | 1.5 |
| Every higher job is in the test | 79 | 36 | 0 |
| **The same, but a move is dropped for a much better one** | 73 | 32 | 0 |
| Only higher jobs with no plan are waited for | 62 | 33 | 0 |
| Keep the old reservation beside a move that is shown | Not built. The moved T is a promise too. | | |

The cost is that a workflow cannot move while a test is open, and meanwhile lower jobs take the nodes that come free. **It is about 8 s, or 12% of these short waits,** and a first promise takes up to 40 s where any job ranks higher.

The fourth design is the switch `V2` in 8eb62c36, "Promise no start on Slurm before its reservation has passed backfill". It is the fastest, and we saw no harm to other jobs in the mean.
A hold that keeps clear of a job's plan can delay it only once something else has changed. But users have that protection today, and a test demands it, so it stays. The next design of the bridge should weigh this again.

## On real Slurm

The three traces that had shown late starts were played once more, with the chosen design, on cores as busy as before.

| Trace | Late starts, before and after | Mean wait, s | Mean time to a promise, s, after |
| --- | --- | --- | --- |
| 2 | 4, 0 | 94, 65 | 19 |
| 3 | 3, 0 | 83, 78 | 22 |
| 4, behind 150 more jobs | 15, 0 | 921, 870 | 412 |

Three runs are too noisy to show the 8 s. `ranktest_test.go` has the rule, and the explorer now fails a seed whose promise is taken back for a higher job.
