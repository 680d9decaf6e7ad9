# F150: a queue at MaxJobCount cost promised starts

**Found by** a tester, which is a model. Later jobs took a hold's nodes.

**Cause.** `sbatch` sleeps and retries at a full queue, so calling for a reaper kept the bridge from its pulse for 20 s.

**Fix.** An `sbatch` that says so is given up at once, and the pulse no longer waits for a visit (F149). While the queue is full, Slurm still takes no pilot and no job that would start a reaper.

**Tests.** `TestBridgeKeepsItsPromisesWhileSlurmsQueueIsFull`, on real Slurm.
