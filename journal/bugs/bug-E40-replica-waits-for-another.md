# Bug E40: a replica of three that restarts while another is down waits

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** Two sound replicas run, and the scheduler is unavailable.

**Cause.** A replica cannot tell its disk from an older copy.

**Fix.** None. It loses nothing and answers nothing wrongly. After a boot, a sound disk looks the same as one that has lost a write which only the absent replica also has. Going on loses an acknowledged job in the second case. Within one boot, a mark in memory that outlives the process could vouch for the disk. That was not built, and a snapshot of a whole virtual machine would defeat it.

**Test.** `TestKnownAReplicaOfThreeWaitsForOneThatIsDown` is expected to fail.
