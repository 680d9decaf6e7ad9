# Passes wait for the queue, and not for the rows

**The problem.** [A pass sees all of a change or none](whole-changes.md), so none ran while a sweep was midway. A cancel of 540,000 tasks then kept another user's workflow from starting for 10 s, on idle nodes.
Holds and releases did the same.

## Where the time went

The load has two clusters of three replicas, and 27 arrays of 20,000 tasks that wait on one. Another user runs one small workflow after another, and the figure is the longest from a submission to its end.
Each version ran three times, in turn, on an idle machine with 32 cores.

| | 2c5ccf3a | with jobs aside | the least that it could be |
| --- | --- | --- | --- |
| the other user's longest wait | 10.06 s (9.60 to 10.26) | 0.27 s (0.21 to 0.28) | 0.02 s, as on an idle site |
| that user's median during the cancel | one sample | 76 ms (71 to 78) | the same |
| the cancel itself | 10.1 s (9.7 to 10.4) | 9.8 s (9.1 to 9.9) | |
| workflows finished a second, with no cancel | 5,130 (4,050 to 5,500) | 5,250 (5,190 to 5,450) | |

A task costs 18 µs: its archived row, its event, its entry in the ledger, and the store's compactions. Taking it out of the queue was 0.7 µs of that, in a profile on four busy cores.
Of that, 0.2 µs went on describing the job to the lobby, and 0.17 µs on searching its owner's queue for an entry that was always the last. The search has gone. The table is from before the description went too, which took a cancel of 960,000 tasks from 0.73 to 0.42 s.

## Options

| Option | Verdict |
| --- | --- |
| Let passes run, with the jobs that are left keeping their places | Not built. With some of them gone, a job can backfill that could neither before nor after |
| Start only what ranks ahead of the changed jobs | Not built. It takes no time, but anyone behind still waits for the whole, and quotes and surveys would need the same barrier |
| Keep the old entries in the queue until the last row is written | Not built. Cancelled jobs would keep nodes idle for all that time, and a new leader has no old entries |
| Mark an array once, and have passes skip its tasks | Not built. The index of contenders, the caps and the sums of fair-share all count entries one by one |
| **Change the queue in memory, apart from the rows** | Chosen |

A cancel or a hold first *sets aside* all its jobs, and only that stops passes. A release writes its rows with the jobs aside, and then brings them all back.

Some jobs affect others by more than their places, so those are changed for real while passes wait: one with nodes or a promise, one that an unnamed job depends on, and a task that is named alone and has a seat under a throttle.
The sweep saves their ids, because a second cancel would stop the copy of a job's results.

A sweep that stops no pass can also share the loop. So different users' sweeps and arrays take turns. An admin's may name anyone's jobs, and still goes alone.

## What failed

- **A new leader first let passes wait for the rest of a release,** since no row said which jobs it had let in. With 960,000 tasks that was 6.7 s. Tickets now carry the sweep's mark, and it is 0.85 s.
- **That leader then set aside the jobs of a release that was complete,** and only awaited its second round. The round was put off, and a lower job on another scheduler went first.
  The explorer's sites are too small for a sweep to have slices, so it was built with slices of one job. It then failed 8 of 400 seeds, and none once this was mended. `TestChangesStayWholeInTheSmallestSlices` does that.
- We guessed that the median wait would stay at 20 ms. Each of a workflow's saves queues behind up to four slices, so it is 76.

## What is left

- Setting aside still takes a step for each job, though a short one, and passes wait for all of it. With 960,000 tasks the other user waited 0.4 s, and up to 1 s if the leader was killed. The goal was 0.2 s.
- A change of limits or priorities moves jobs within the queue, so they can be aside at no time. It stops passes as before: 13 s for 960,000 tasks.
- So does the cancel of arrays that other jobs depend on, for 0.4 s each.
