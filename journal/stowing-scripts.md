# Stowing scripts

## The problem

A finished job with a 4 KB script and a 4 KB environment took 5 KB of disk, though a campaign's are nearly alike. The parent also kept each waiting workflow's in memory.

The floor on disk is what differs between two jobs: some times, a key, a name, a folder and a few numbers, or about 150 bytes. In memory a script needs nothing until its workflow gets holds.

## Options

| option | verdict |
| --- | --- |
| Larger blocks in the store, or one row for many finished jobs | Not built. With 1,800 users taking turns, neighbouring jobs have nothing in common |
| Equal texts share a row | Not built. One changed number defeats it |
| A difference from a like text, made once the job has finished | Not built. The whole text would still go through every replica's log |
| The same, made at the submission | Chosen |

The environment and the rest of a script have a base each, since campaigns share a login. A leader picks among a user's last 16 bases by a sketch, which spares trying each. Users share none.
A count of uses frees a base with its last job. Until then it has the text of the job that first brought it, even if that has expired.

Two codecs were timed, by `go test -bench Difference ./internal/scheduling/stowage`:

| one number differs in | Zstandard, chosen | S2 |
| --- | --- | --- |
| 4 KB | 34 bytes, 25 us | 27 bytes, 12 us |
| 200 KB | 77 bytes, 243 us | 200,015 bytes, 146 us |

S2 is better on small scripts, but its dictionary ends at 64 KB. Stowing a job takes 53 us of the leader's loop, before any read of the disk.

Scripts that earlier formats stored stay as they are.

## What is left in the parent's memory

A heap profile of 100,000 waiting workflows has no script in it, and about 5 KB for each workflow: 1.8 KB in its parts, 1 KB in its spec, 0.6 KB in the stubs, and the rest in its own record, row and summary.
The collector adds 40%. Reaching 0.5 GB needs about 3.3 KB. The first things to try are one shared stub, with the paths on disk as a cluster has them, which would also spare a copy of each piece.

## Figures

`benchmarks/age` ran once for each, with one replica, on 4 cores of a crowded machine. Disk includes the log.

| | the last release | now |
| --- | --- | --- |
| jobs, and the share with scripts | 500,000, 90% | 400,000, all |
| bytes of disk for each | 4,929 | 501 |
| bytes written for each | 35,647 | 6,919 |
| the parent's memory for 100,000 waiting workflows | | 1.35 GB, which misses the goal of 0.5 |

At 2 million jobs with scripts, each has 366 bytes of disk and 9,331 written. Under another such load with three replicas, the parent's leader had 1.43 GB and its followers 0.76, where the last release had 4 GB.
The followers' is what the heap profile and the collector's 40% account for.

## A second reading

**The leader's excess** was the burst's. A heap profile had 540 MB of workflows and 220 MB of requests in flight, and the collector allows a flood 512 MB of garbage. At rest nothing then collects for minutes.
Collecting once a flood has ebbed took the leader from 1,353 to 777 MB by itself, in one run each. The peak is as it was.

**Timed in turn** with the last release, [most figures improved](figures-before-the-last-timing.md), but finished jobs with scripts went through 11, 13 and 21% more slowly. Stowing is on the leader's loop, which is our guess at the cause.
Runs of 2 million jobs were meant to follow. We had guessed 30,000 a second and allowed them 130 s, so none finished.

**A script that cannot be read** made the leader panic, as it would have each next one. Now its job runs only a line that says so, and fails. We found no way to make one but by removing a row.

**Scripts had stopped counting** against their owner's memory, though clusters have a promised workflow's whole. Adding them again would refuse one user's 72,000th workflow with 8 KB scripts.
The parent and the clusters are separate processes, so a workflow now counts for the larger of the two.
