# What the corrections cost

The fixes of the `bug-` entries were made with no thought for speed. This checks that the main job has not collapsed. Each entry has its own cost, where it has one.

**Agreeing on T.** `SEED=1201 DURATION=10s benchmarks/harrowgate agree-far sustained-far`, on a virtual machine with 32 AMD EPYC cores. Old and new ran in turn, three times each, in three sets. Times are p99 in ms.

| set | version | `agree-far` | `sustained-far` | core-seconds that the host withheld |
| --- | --- | --- | --- | --- |
| first | 31ba74a | 15.8, 11.9, 11.5 | 21.1, 20.9, 20.4 | under 1 |
| | f567515 | 13.3, 13.0, 13.2 | 27.5, 24.0, 22.3 | under 1 |
| second | 31ba74a | 29.0, 20.6, 17.1 | 72.1, 95.3, 29.3 | 275, 151, 13 |
| | b652074 | 32.9, 16.5, 14.4 | 47.4, 35.1, 31.7 | 139, 55, 11 |
| third | 31ba74a | 15.5, 14.1, 14.5 | 27.3, 25.5, 22.8 | 25, 2, 0 |
| | 88d4650 | 16.7, 19.7, 17.1 | 37.1, 40.3, 39.0 | 2, 1, 1 |

On the quiet host the fixes cost about 3 ms at 400 workflows a second, and 1% of CPU. The second set's host was busy, and grew quieter as it went, so it shows only that nothing has collapsed.

The third set has the fixes up to 894, and counts the workflows that were promised at once. The cost has grown to 3 ms at 60 workflows a second, and 14 ms at 400. We did not find which fix did that.
In its `agree-far`, the median time from an end to the next start went from 123, 46 and 56 ms to 169, 466 and 125. [Lower jobs now wait for a promised workflow to claim freed nodes](bugs/bug-712-hold-misses-freed-room.md), which may be why.

**Waits and utilisation.** One simulated day of Harrowgate, seed 1101, beside the same trace uncoupled. It is one run each.

| | 31ba74a | with one reserved start for a part | and with [idle clusters kept in use](bugs/bug-130-waiting-parts-idle-a-cluster.md) |
| --- | --- | --- | --- |
| workflows' wait ratio | 0.93 | 0.95 | 0.90 |
| ensembles' | 0.98 | 1.17 | 0.94 |
| points lost on the four clusters | 0.38, 0.63, 0.21, −0.05 | 0.42, 0.26, 0.54, 0.15 | 0.40, 0.48, 0.43, 0.36 |

The same day was played just before and after the fixes to [drains](bugs/bug-275-draining-busy-nodes-idles-a-cluster.md), [moves](bugs/bug-276-promise-stays-behind-a-lower-hold.md) and
[ranges](bugs/bug-277-range-displaces-a-hold.md). The workflows' wait ratio went from 0.95 to 0.90, the ensembles' from 1.24 to 0.98, and new ordinary jobs' from 0.91 to 0.92.
Small changes have moved these figures as far before, so this shows only that no harm was done.

The fixes to order from 706 to 867 took the workflows' wait ratio from 0.90 to 0.95 on that seed, and from 0.91 to 0.89 on seed 1102. On 1101 the ensembles' went from 0.98 to 1.15. Each is one run.

**A fourth set** of the first benchmark, with the fixes up to 1282, on a quiet host. `agree-far` took 14.3, 13.2 and 12.4 ms at 31ba74a, and 19.1, 14.5 and 19.7 at d59fd17. `sustained-far` took 24.5, 24.0 and 31.6, and then 37.4, 35.9 and 37.9.

**A fifth set,** with the fixes up to 1732. `agree-far` took 85.2, 12.3 and 13.0 ms at 31ba74a, and 19.0, 17.0 and 18.7 at 08073dc. `sustained-far` took 23.6, 25.3 and 25.0, and then 37.5, 44.0 and 38.7.

[Confirming starts](bugs/bug-1501-room-never-taken-lets-a-job-pass.md) holds backfill back under such a stream, which is 700 times the brief's rate. In 20 s of `agree-far`, 354, 355 and 328 queued jobs started at 8300999, and 197, 247 and 245 at 08073dc.
Of the workflows, 238, 236 and 231 started, and then 236, 270 and 257. We did not look at how many nodes stood idle.

## Undecided room

33308bb1 took 90 to 109 ms at p99 in 25 s of `sustained-far`, where afbd277e took 52 to 86. With 6,000 zero-length workflows always unfinished on two clusters of 2,000 nodes,
it finished 1,573 to 2,254 a second, and not 2,344 to 3,233. That host was noisy, and the commit also lost the nudges of long passes.

We suspected the store's tally, saved parts, numbered aims and long ids. But the site wrote 50 to 53 kB for each workflow before and after, and the parent's CPU in `sustained-far` was within 2%.
The profiles put the cost in [the vetoes](undecided-room.md). Each figure here is from one profile of a child's leader, on a crowded machine.

| change | what it took before | and after |
| --- | --- | --- |
| Work out the margins of all the holds' undecided room together | 2.9 s of 8 in margins, under the zero-length load | 1.2 s, at 1.5 times the rate. That has the nudges too |
| Look no further for a margin that cannot be stricter | 1.2 s | 0.9 s |
| Stop once the rest of a span has room enough | 0.9 s | 0.41 s, and no gain in the rate |
| Look for a move only among the starts that gain enough | 2.2 s of 10 in visiting Basalt's holds, in `sustained-far` | 1.1 s |
| Lay only the undecided room that a move could meet, and size the list of obstacles | a p99 of 59 to 72 ms | 60 to 65 ms, which is within the noise |

Old and new then ran in turn on 32 cores.

| | `sustained-far`, p99 | longest | zero-length, a second | the site's CPU for each, in ms |
| --- | --- | --- | --- | --- |
| afbd277e | 60, 54, 55 | 95, 70, 80 | 3,195, 3,644, 3,194 | 2.5, 2.2, 2.4 |
| with all five, and with c3b4075d, which was later reverted | 60, 65, 60 | 85, 91, 91 | 2,881, 2,742, 2,977 | 2.5, 2.6, 2.4 |

So about a tenth is still lost in both. Of a child's passes, a fifth goes to laying the undecided room on the line and lifting it again for each part that may nudge. Over a quarter goes to listing a quote's room, as it did before.

## After all of them

afbd277e and 66d812da ran in turn on 32 cores, three times each, on a noisy host. The first two loads lasted 25 s, with seed 72.

| | afbd277e | 66d812da |
| --- | --- | --- |
| `agree-far`, p99 to a promise, in ms | 32, 36, 33 | 37, 35, 35 |
| `sustained-far`, the same | 98, 58, 50 | 88, 70, 71 |
| workflows of no length finished a second | 2,724, 2,987, 3,375 | 2,712, 2,667, 3,053 |
| CPU seconds for all three | 509, 539, 516 | 610, 611, 613 |

Only the CPU is clearly apart, by 18%.
