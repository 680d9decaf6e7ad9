# Bug E55: a restore forgot a revocation that another copy of the authority had made

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** After the backup a user was revoked from a second copy. The replicas' disks were lost, the site was restored from the first copy, and the user submitted a job.

**Cause.** Only replicas heard of users' revocations.

**Fix.** Every agent that stays connected to the replicas hears of all revocations, and saves them. In a cluster with relays those are the relays, so a large cluster pays little. A restore reads the lists of the agents in its folder, and those on other machines bring theirs as they connect.

**Still open.** On separate machines the credential works until the first agent has connected, and a site of Slurm clusters has no agent. Replicas that have heard no survivor hold exactly what they would if nobody had been revoked.

**Tried** in c48e0cd8: a whole restore was refused with no process's folder to read. That stops the known test, and with it the documented restore from `authority.pem` alone. On separate machines the folders are there but stale, so it would stop nothing. It was removed.

**Why no third act is safe.** Take two sites with one backup, of which only the first revokes ann afterwards, from another copy of the authority. That writes to the other copy and to the processes' folders, and nowhere else. Once those are lost or away, both restores read the same two files.
The first must refuse ann. The second must serve her: the released manual says that users' credentials still work, with no further step. To refuse older credentials until an admin confirms the list would lock out every user after every such restore, and was not built.

**Test.** `TestAgentsKeepARevocationThatEveryReplicaHasLost`. `TestKnownARestoreForgetsARevocationThatNoProcessInReachHas` is expected to fail.
