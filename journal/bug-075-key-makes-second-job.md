# One key made two jobs

**Found by** a tester, which is a model, on real processes.

**How it showed.** A script with `-M basalt,corvid` was submitted with a key, and again while corvid was paused. It ran twice. So did a repeated `sbatch`.

**Cause.** Each scheduler keeps its own keys, and the scheduler depended on the moment. With both clusters the job was the parent's, and with one left out it
was that cluster's. An edit of the site moves a job in the same way: one that names no cluster, or has a range or a list of constraints.

**Fix.** A list of clusters always goes to the parent, with `for_parent` if only one is left. For the rest, reading a script notes every scheduler that it could
lead to. A key that may have been used is first looked for on those, with a request that makes no job, and all must answer. That also finds the job that an
older client sent to one cluster of a list. If a cluster was left out and the job fits no other, the error is now the outage, and not a refusal.

**Turned down.** Sending every such job to the parent would make ordinary jobs need it. Look-ups alone would refuse every keyed list while one of its clusters
is away, which is when a list is of most use.

**Tests.** `TestAKeyedListOfClustersMakesOneJobWhicheverAnswer` and `TestAKeyedScriptFindsItsJobWhereTheSiteOncePutIt`.

**Cost.** A list of which one cluster fits now needs the parent. With `--key`, a script that names no cluster needs all clusters, and one more round trip.

**What is left.** A client of the last release still routes by the moment. A job that it sent to one cluster of a list is not found while that cluster is away.
And if only one cluster of a list fits, that client's repeat of a newer client's command goes to the cluster, and makes a second job. We saw this in a run of thirteen
kinds of command through both clients. The other order, and either client by itself on an upgraded site, made no second job.
