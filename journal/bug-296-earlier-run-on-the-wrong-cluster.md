# `sacct -D` put an earlier run on the last run's cluster

**Found by** a tester, which is a model, in reading new fixes. A job with a list of clusters was requeued from one to the other. Its first run's line had the second's name and CPUs.

**Cause.** An earlier run's line was a copy of the last run's, with other times.

**Fix.** The requeue's event says where that attempt was, and the line takes its cluster and size from that.

**What is left.** `-M`, `-r` and `-N` choose jobs by their last run, before the runs are told apart, and the schedulers' listings do too.

**Test.** `TestSacctGivesAnEarlierRunItsOwnCluster`, whose last part is expected to fail.
