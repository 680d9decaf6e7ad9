# One user's alternatives could fill the parent's memory

**Found by** a tester (a model): 5,000 tasks of 64 combinations took 620 to 770 MB on each of the parent's replicas.

**Cause.** Each task has its own parts for each way of using a cluster. We measured 80 kB for a held task of six pieces, two thirds of it in those parts. `max_jobs` counts such a task as one job,
and so allowed 200 times that request. Every leader would load them all.

**Fix.** One user's unfinished jobs may have 1,280,000 combinations, which is what the largest array has. Tasks that are still to be made count too. So no request that was allowed by itself is refused.

**Test.** `TestAUsersCombinationsAreLimited`.

**Cost.** A new limit. A user with 20,000 such jobs must wait for some to finish.

**What stays.** One user can still take about 3 GB, by that rate, and as much with `max_jobs` large scripts. We profiled a task to see what its array could share: the lists of pieces, about 30 kB of 83.
The rest is the id, session, openings and quote of each of its 126 ways, which differ from task to task once they are in the queue. Making those only on release would spare a held array, and leave the worst case as it is.
We built neither. The only other bound is a lower limit, which would refuse an array that the last release took.
`TestKnownATaskWithManyCombinationsTakesMuchMemory` is expected to fail.
