# One key made two jobs

**Found by** a tester, which is a model, on real processes.

**How it showed.** A script with `-M basalt,corvid` was submitted with a key, and again while corvid was paused. It ran twice. So did a repeated `sbatch`.

**Cause.** Each scheduler keeps its own keys, and the scheduler depended on the moment. With both clusters the job was the parent's, and with one left out it
was that cluster's. An edit of the site moves a job in the same way: one that names no cluster, or has a range or a list of constraints.

**Fix.** A list from which a silent cluster is left out goes to the parent, with `for_parent` if only one is left. Reading a script notes every scheduler that it could
lead to. A key that may have been used is first looked for on those, with a request that makes no job, and all must answer. A silent cluster of a list must too, if an earlier try had no answer. That also finds the job that an
older client sent to one cluster of a list. If a cluster was left out and the job fits no other, the error is now the outage, and not a refusal.

**Turned down.** Sending every such job to the parent would make ordinary jobs need it. Look-ups alone would refuse every keyed list while one of its clusters
is away, which is when a list is of most use.

**Tests.** `TestAKeyedListOfClustersMakesOneJobWhicheverAnswer` and `TestAKeyedScriptFindsItsJobWhereTheSiteOncePutIt`.

**What failed.** At first every list went to the parent. That [made a second job](bug-236-old-client-repeats-a-key.md) when an older client repeated the command.

**Cost.** With `--key`, a script that names no cluster needs all clusters, and one with a list needs the parent. Either takes one more round trip.

**A second form** took two changes at once. The first try was answered, and went to the one cluster of a list that fitted. The site was edited so that another fitted, and the key was
repeated while the first was silent. Now the look-up for a keyed list says where the job is bound, and each scheduler that it asks keeps a signpost. A repeat must hear from a silent cluster to
which one points. A key that a command drew for itself has no signposts, but is shown only after a try with no answer, so its repeat must hear from all.
`TestAKeyIsFoundOnASilentClusterThatOnceAloneHadRoom` shows it. It now runs on real processes, since a scripted site keeps no signposts. Each keyed list costs a small row on each of those schedulers.

**What is left.** The last release's client leaves no signposts, and a scheduler with a full disk keeps none. Closing that would refuse every keyed list while one of its clusters is away.
`TestAKeyOfTheLastReleasesClientIsFoundOnASilentCluster` is expected to fail.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
