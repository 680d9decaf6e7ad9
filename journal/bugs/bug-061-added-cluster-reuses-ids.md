# A cluster that was added after a restore reused ids

**Found by** a model tester, on real processes.

**How it showed.** A cluster was added after a backup, and ran job 1002. The folder was lost, the backup restored, and the cluster added
again. Its first job was 1002 again, and emptied the first one's output.

**Cause.** A restore moved the counters of the schedulers that it made. A cluster that was added later began at 1.

**Fix.** A new cluster already takes no job until it has a session with the parent. The parent's segments now carry its job number. If that is a restored site's and the cluster's is not, the cluster goes on from it.
Our first fix read the number from the site's folder, and [missed older restores](bug-202-added-after-an-older-restore.md).

**Test.** `TestAClusterAddedAfterARestoreReusesNoID`.

**Cost.** One field in a segment. Such a cluster's ids have 15 digits, like the others'.
