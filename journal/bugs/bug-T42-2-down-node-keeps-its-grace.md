# T42-2: a node that is set down kept its task's whole grace, beside the next attempt

**Found by.** A model tester, on a real Slurm. The release does not have it: it came with giving every stop the job's grace.

**How it showed.** An admin set a node down, with every daemon alive. The next attempt began after 16 s, and the old task, with a grace of 50 s, was still writing after 35.

**Cause.** Slurm signals that node and frees it at once, and `srun` drops it, so no sweep reaches its guard. The guard has had its SIGTERM and still has tasks, so it waits out the grace.

**Fix.** The guard already asks Slurm after 7 s of silence. If the job has ended for a node's failure, and Slurm no longer keeps this node for it, the guard empties the node. In the tester's script the last write is now at 6 s.

**Not chosen.** Doing so on every node of such a job, as the tester proposed. When the first node dies, all the others lose their pilot too, and would lose the grace for which Slurm is keeping them.

**What is left** is [7102's](bug-7102-node-set-down-without-slurmd.md): there is no fence, so an attempt that begins within 10 s can overlap.

**Test.** `TestBridgeLeavesNoLongGraceOnANodeThatIsSetDown`, on real Slurm. Without the fix the task lived for 30 s.
