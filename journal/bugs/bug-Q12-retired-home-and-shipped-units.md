# Q12: staging hung after a retirement, and failed under the shipped units

**Found by** a model tester.

**How it showed.** Once the first cluster was retired, every job that did not work in its folder of submission waited for ever. Under `tutti-bridge@`, every copy failed with `read-only file system`. Under `tutti-replica@`, `sendmail` queued nothing.

**Cause.** The usual home was the first cluster with agents, retired or not. Copies and the program for notices are children of a replica, and had its sandbox.

**Fix.** A retired cluster is never the usual home, and a copy that needs one fails with that reason. The bridge's unit leaves users' folders writable. The replica's lets a program gain rights and write below `/var`.

**What failed.** Removing `NoNewPrivileges` is not enough. For a user other than root, `PrivateDevices` and the `ProtectKernel` settings each turn it on again.

**Test.** `TestAJobsHomeIsFixedAtItsSubmission`, and the step `stage_and_notify` of `packaging/live`.

**Cost.** Both sandboxes are looser. A replica is still the user `tutti`, with no sight of home folders.
