# Bug E7: a restored parent loses later workflows, keys and reservations

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A workflow completed after the backup. After `restore --group parent`, its key made a second job.

**Cause.** They were only on the parent's disks, and all of those are lost.

**Fix, for keys.** Each go carries the key's row, and the cluster keeps it for good. A restored parent fetches those that are later than its backup, and takes no keyed workflow for a cluster until it has.
A repeat then gets the rebuilt workflow, or exit code 7. The key of one that never started is free, as it should be. We had argued that only another replica could help, and a second reader disagreed.

It costs each cluster a row of about 100 bytes for each workflow, which never expires.

**Still open.** The workflows themselves, their bills and later reservations are lost, and so are the keys of those that ran only at partners. To keep them is [to keep the parent's data twice](../restoring-one-scheduler.md#what-no-cluster-has), and that was not built.

By reading, a key is also free too soon if its job is edited to avoid the cluster on which it ran, while that cluster is away. The parent waits only for the clusters that the repeat names.

**Test.** `TestNoKeyRunsItsWorkflowAgainAfterTheParentsRestore`. `TestKnownARestoredParentForgetsALaterWorkflow` is expected to fail.

[Epochs](../epochs.md#what-no-rule-can-mend) says what is left of it.
