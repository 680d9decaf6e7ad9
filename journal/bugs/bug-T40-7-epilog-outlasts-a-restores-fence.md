# T40-7: after a cluster's restore, dependents start during an epilog that outlasts the fence

**Found by.** A model tester, on the unchanged programs, once. The simulator repeats it.

**How it showed.** With `epilog_limit = "30m"`, a workflow's epilog took 800 s, and its cluster was restored alone. The dependent started after 728 s, and found no data. The usual limit of 10m is safe.

**Cause.** [T37-5's fix](bug-T37-5-restore-forgets-a-workflows-epilog.md) only keeps the fence from being lifted early. Its timer still lifts it at the end of its span.

**No fix was attempted,** for lack of time. The timer could be set again while an agent tells of such an epilog. But it is the one sure end of that wait, which holds back all of the backup's scripts on the cluster, so that change needs more testing than it could be given.

**Test.** `TestKnownADependentStartsDuringAnEpilogThatOutlastsARestoresFence`, which is expected to fail.

**Closed** with [epochs](../epochs.md).
