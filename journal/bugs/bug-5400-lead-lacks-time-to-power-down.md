# 5400: the lead allowed nothing for a node that is powering down

**Found by** a model tester, who saw one start lost, and a model that read Slurm's source.

**Cause.** Slurm wakes such a node only once `SuspendTimeout` is over. And `INFINITE`, for either timeout, was read as no time.

**Fix.** The lead has both timeouts, and 30 minutes for one that is infinite.

**Test.** `TestLeadFollowsFromSlurmsSettings`. The lost start itself was not repeated.
