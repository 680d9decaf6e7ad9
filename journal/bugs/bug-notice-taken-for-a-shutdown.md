# A notice of preemption was taken for a node's shutdown

**Found by** `TestBridgeRunsAPreemptedPieceAgainUnlessItExitsWithZero`, which failed on starved cores. The workflow was requeued, since "its node ash2 was shut down", where it should have been held.

**Cause.** Slurm gives its notice by signalling the steps on each node, and leaves the job running. If the first node's guard had not had that signal within 1 s of another's, or by the script's end, the pilot saw what a shutdown shows.
It did ask Slurm, but read only whether the job ran on. So the piece lost its `GraceTime`, or a script that had exited with 0 ran again.

**Fix.** The same answer says whether there has been a notice. If so, another node's SIGTERM shows no shutdown. A node that does shut down then is found by its silence.

**Test.** `TestANoticeOfPreemptionThatHasReachedOneGuardIsNoShutdown`.
