# One user's alternatives could fill the parent's memory

**Found by** a tester (a model): 5,000 tasks of 64 combinations took 620 to 770 MB on each of the parent's replicas.

**Cause.** Each task has its own parts for each way of using a cluster. We measured 80 kB for a held task of six pieces, two thirds of it in those parts. `max_jobs` counts such a task as one job,
and so allowed 200 times that request. Every leader would load them all.

**Fix.** One user's unfinished jobs may have 1,280,000 combinations, which is what the largest array has. Tasks that are still to be made count too. So no request that was allowed by itself is refused.

**Test.** `TestAUsersCombinationsAreLimited`.

**Cost.** A new limit. A user with 20,000 such jobs must wait for some to finish.

**It also cost leaders.** That figure was for held tasks. We later queued 10,000 on real processes, all on three cores. The parent's leader grew to 3.8 GB, took up to 3 s to answer, and two leaders were deposed.
On cores that were also busy with other work, 2,000 once caused 16 elections in 80 s. A task has 126 ways, each with a question and a part, and counted as one in every slice of work. A batch sent 32,000 questions, and a new leader's more.

A workflow now counts once for every 8 ways in the parent's slices and in its pacing of tasks, and its candidates share their pieces (`TestTasksWithManyCombinationsAreAskedAboutAndRequeuedAFewAtATime`).
The same 10,000 then took 1.7 GB, or 2.2 GB after a change of leader. The slowest of our answers took 0.16 s, and no leader was lost but the one that we killed. It costs time: those tasks took about 50 s to be queued on their clusters, and other arrays' tasks wait in the same line.

**What stays.** The memory. The largest array has twice as many tasks, and each cluster's leader had 1.3 GB, or 2.4 GB after that change.

| Option | Why not |
| --- | --- |
| Share the lists of pieces among an array's tasks | It saves about 30 kB of 83 |
| Make the ways only on release | It spares a held array, and leaves the worst case |
| Give only a user's first jobs their alternatives | A later one would wait while a cluster that it names is idle |
| A lower limit | It would refuse an array that the last release took. And a plain workflow takes 7 to 10 kB, so the default `max_jobs` of a million allows more than this limit does |

`TestKnownATaskWithManyCombinationsTakesMuchMemory` is expected to fail.

**Since then.** The limit is now on estimated bytes: see [whole changes](../whole-changes.md).
