# `sacct -D` put an earlier run on the last run's cluster

**Found by** a tester, which is a model, in reading new fixes. A job with a list of clusters was requeued from one to the other. Its first run's line had the second's name and CPUs.

**Cause.** An earlier run's line was a copy of the last run's, with other times.

**Fix.** The requeue's event says where that attempt was, and the line takes its cluster and size from that.

**The filters** `-M`, `-r` and `-N` then still chose jobs by their last run. With `-D` they now judge each run, and the requeue's event of a job of the parent's names its nodes too.
Without `-D` a job is its last run, as before.

**`-s RQ`** found nothing without `-S`, since the period was an instant, and with it printed the job's present state. It now looks from midnight, and prints the latest run that was requeued.

**Tests.** `TestSacctGivesAnEarlierRunItsOwnCluster` and `TestRequeuedRunsAreSoughtFromMidnight`.

**Cost.** Such an event has a host list for each piece. One that an older version wrote has none, so `-N` misses that run.
