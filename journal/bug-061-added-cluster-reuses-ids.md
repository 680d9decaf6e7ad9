# A cluster that was added after a restore reused ids

**Found by** a model tester, on real processes.

**How it showed.** A cluster was added after a backup, and ran job 1002. The folder was lost, the backup restored, and the cluster added
again. Its first job was 1002 again, and emptied the first one's output.

**Cause.** A restore moved the counters of the schedulers that it made. A cluster that was added later began at 1.

**Fix.** An added cluster starts from the last restore's number, which is above every id from before it. The number is in `authority.pem`
and in `restored.json`, and either will do. A restore into an empty folder now records it too.

**Left.** An earlier version's restore into an empty folder recorded nothing, so a cluster added to that site begins at 1.

**Test.** `TestAClusterAddedAfterARestoreReusesNoID`.

**Cost.** Such a cluster's ids have 15 digits, like the others'.
