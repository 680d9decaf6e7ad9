# `sinfo` gave every partition the first one's time limit

**Found by** a tester, which is a model, on real processes. The last release does the same.

**Cause.** The limit was the site's until a cluster could keep its own Slurm. The commands still asked only one cluster.

**Fix.** `sinfo` and `scontrol show partition` ask each. `TimeLimit=UNLIMITED` takes the least of a job's clusters, where it had taken the first.

**Test.** `TestEachPartitionHasItsOwnTimeLimit`. It does not cover `UNLIMITED`.
