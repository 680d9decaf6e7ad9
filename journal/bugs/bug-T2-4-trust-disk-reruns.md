# Bug T2-4: after `--trust-disk` a running `no_requeue` job ran again

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** Its start was only on the lost disks. The cluster killed the run that its agent reported, and started another.

**Cause.** A group that knew that it had lost writes only skipped ids.

**Fix.** It holds and fences all its jobs, as a restore does, and a cluster [adopts](../adopting-after-a-restore.md) any start that is later than its rows.

**Test.** `TestGoingOnFromOneOldDiskRunsNothingTwice`.
