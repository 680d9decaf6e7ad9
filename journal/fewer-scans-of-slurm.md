# Fewer scans of a large Slurm cluster

## The problem

After [a cheaper bridge](a-cheaper-bridge.md), a burst of 150 workflows on 6,000 nodes with 24,000 pending jobs still took 68% of a core and 8.6 calls a second, and left backfill a depth of 294. The goals were 15%, 2 and 450.

## Where the time went

Each column is one run of four minutes on a real controller, with cloud nodes that never wake. A wrapper timed each of the bridge's commands. A model wrote the harness, which is not in the project.
The first had four cores to itself. The second shared its four with a build and another trial for its first minute, and the third had two.

| | Before | One listing, and one batch in a lull | And the last two changes |
| --- | --- | --- | --- |
| scans | 73 | 63 | 34 |
| **the bridge and its commands, of a core** | **67%** | **54%** | **37%** |
| its own process | 32% | 27% | 18% |
| `sinfo`, s | 33 | 31 | 20 |
| `squeue` of all jobs, with the reaper's 30, s | 46 | 33 | 22 |
| **calls a second,** less 1.5 of other users' | **7.6** | **6.0** | **5.1** |
| reservations made and removed | 407 | 268 | 239 |
| **backfill's depth** | **498** | **432** | **500** |
| median and longest time to a promise, s | 39, 54 | 36, 83 | 49, 115 |

**The depths show no gain.** The old code gave 498 here and 294 in the earlier run. Slurm resets that figure at midnight, so the third covers only its last two passes.

## The changes

| Change | What it gains by itself |
| --- | --- |
| A job's account comes with the one listing of the queue | 13 s of `squeue` and 146 calls, with the first run's scans |
| Far-off changes wait for the end of a lull, and share one scan. So does a pilot's limit, until it calls | 10 scans |
| Between lulls, a quote has no room for a far-off move | 29 scans |
| Each reservation is matched with Slurm's once for a scan | That was 28% of the CPU in a simulated burst on 6,000 nodes |

**They cost** time. A first hold waits 8 s longer, and a move's twin may come two lulls after it. A far-off move between two such clusters needs their lulls to meet.

## Wrong guesses

- We blamed the reading of `squeue`'s output. That is 0.35 s of a scan's 2 s, and skipping its patterns for GPUs was all that we changed there.
- We expected one batch in a lull to leave 25 scans. The log of commands showed far-off moves made at any time: a cluster with room now offered all its room, and its partner chose a late start.

## What stands in the way

- **A scan still costs 2 s:** 0.6 in `sinfo --Node`, 0.35 in `squeue`, and about 1 in the bridge, even with no workflow. So 15% allows 18 scans in four minutes, and 12 are due anyway.
  Most of the others follow pilots, each of which needs one after its reservation, its submission, its start and its limit. Scans of only the bridge's own jobs would do for those, but fences and the test of a hold take a scan's date for that of all its parts. We did not build them.
- `scontrol show node` lists the same nodes in a tenth of `sinfo`'s time, with other words for their states. We did not try it on each version of Slurm.
- **Two calls a second are 480 in the burst.** The 150 reservations and the 60 jobs that show priorities take 330, and the pulse 200. Every `squeue` and `sinfo` also asks for the partitions, and no option that we know of stops that.
