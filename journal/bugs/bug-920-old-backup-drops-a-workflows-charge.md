# A running workflow is not charged when a backup of the last release is restored

**Found by** a tester, which is a model, on real processes. The workflow had used 16 node-seconds, and was charged none.

**Cause.** A restore keeps a running workflow's runs only if all the schedulers were copied at one moment. The last release's backups do not ensure that, and its own restore [charges no such workflow either](bug-423-restore-drops-charge-on-slurm.md).

**Not fixed.** A cluster's copy that is older than the parent's may lack the go, or hold an earlier attempt. Keeping its rows would let the cluster start a piece of a workflow that the parent thinks is running. An old file does not say which copy was first.

**Test.** `TestKnownARunningWorkflowLosesItsRunsInABackupOfSeveralMoments` is expected to fail. It shows that the runs are dropped, and restores nothing.

**Later.** Fixed: it is [charged from the parent's row](../holding-after-a-restore.md).
