# 1140: an owner's job could start in a reservation that the bridge was ending

**Found by** a developer, which is a model, when `TestBridgeLeavesAJobThatItDidNotMake` failed once on a crowded machine.

**Cause.** Slurm does not delete a reservation in which a job is queued. To end one that has not begun, the bridge moves it to the next second. A pass of Slurm's scheduler in that second started the job, ahead of its turn.

**Fix.** The same update gives the reservation to root. By hand on real Slurm, with a longer moment, the job started without that and stayed pending with it.

**Test.** That one, unchanged. It shows the bug only if a pass falls in that second.

**Cost.** A job of root's own can still start there.
