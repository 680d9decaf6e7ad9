# Bug E7: a restored parent loses later workflows, keys and reservations

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A workflow completed after the backup. After `restore --group parent`, its key made a second job.

**Cause.** They were only on the parent's disks, and all of those are lost.

**Fix.** None, and none was built. No restore can do better with what is left: a parent that never had the workflow leaves the same backup, and clusters that [know no more of it](../restoring-one-scheduler.md#what-no-cluster-has). To refuse every key that might be old would refuse new ones too. The one cure is to keep each of the parent's writes on more machines before it is acknowledged. That is what a replica is, and a site can put them beside its clusters. It would then be those whose loss a restore could not make good.

**Test.** `TestKnownARestoredParentForgetsALaterWorkflowAndItsKey` is expected to fail.
