# A job ran again long after its machine was declared dead

**Found by** the outside check, twice: after 48 s and after 103 s, where the manual said at once. I had neither record.

**What I tried.** A sweep in the simulator declares a machine dead at six moments, for a job and a workflow, with and without the loss of either leader. With room on the cluster, all 36 run again within 30 s
(`TestWithRoomAJobRunsAgainSoonAfterItsMachineIsDeclaredDead`), on the released code too.

**The likely cause** shows without room. A job that is given up has its reserved start at the fence, so its healthy nodes are lent to jobs that end before then. Declaring the machine dead lifts the fence, but
those jobs are running. That gave 120 s in the simulator. It fits what was noted of the 103 s, where the cluster seemed full, but for those two runs it is inferred.

**Why it stays.** Tutti stops no running job for another. Keeping the nodes idle for ten minutes, in case an admin speaks, would go against promise 4, by which a job starts when its reserved start is now.
Lending only to jobs that could be stopped would need preemption, and nothing tells a scheduler in advance which machine will be declared dead.
The job is requeued at once, at its old rank, and takes the first room there is.

`TestAJobRunsAgainSoonAfterItsMachineIsDeclaredDeadThoughItsNodesWereLent` is expected to fail.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
