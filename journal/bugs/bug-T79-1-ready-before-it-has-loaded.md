# T79-1: `tutti restart` with a long queue gave up promised starts

**Found** by a model tester, with a million tasks queued on one cluster. The successor took 7 to 10 s from its election to serving.

**Cause.** A restarted follower answered `/ready` once its log had caught up. It had not yet loaded the queue into its standby, so the roll stopped the leader too soon.

**Fix.** A replica is ready only once its standby has caught up too.

**Test:** `TestAFollowerThatIsReadyCanLeadAtOnce`.

**Cost.** A rolling restart takes as long as the loads do. A leader that has just been replaced is not ready until it has loaded again.
