# The reaper never swept behind a slow controller

**Found by** a tester, which was a model, first by reading and then on real Slurm. With each command taking 1.1 s and the bridge dead, the holds were still there after 2 minutes.

**Cause.** After an outage of the controller the reaper gives the bridge 10 s to renew its pulse. It took any look of over 2 s for such an outage, every time.

**Fix.** A look counts as held up only if it took 2 s more than the one before. A slow controller costs one such grace.

**Test.** `TestReaperSweepsBehindASlowController`.
