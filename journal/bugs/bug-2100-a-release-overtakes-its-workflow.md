# A release's second round overtook its workflow

**Found by** `TestNoLowerJobPassesAWorkflowThatWasRunningWhenAllAreReleased`, once, on a crowded machine. A lower job started 6 ms after the parent had released the workflow, which then waited a day.

**A wrong guess.** We blamed the restore's new fence. But the machines had been heard 0.5 s earlier, and with the fence standing the order was kept.

**Cause.** The parent answered the first round as it sent the workflow's parts. The client's second round could reach the cluster before those. A cut of 0.3 s between the two schedulers shows it every time.

**Fix.** The parent answers once a probe has followed the parts to each cluster and back. That adds a round trip to a release that names jobs of several schedulers. A cluster that is silent for 1 s is not waited for, and then cannot know of the workflow, as in any partition.

**Test.** `TestAReleasesSecondRoundDoesNotOvertakeItsWorkflowOnASlowLink`.
