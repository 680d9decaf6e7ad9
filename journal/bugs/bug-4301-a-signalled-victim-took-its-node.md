# An urgent start on Slurm was given up just as its victims were told

**Found by** a tester, which is a model, in three of five runs on real Slurm that shared four cores. The reason was "its node n1 has been taken". The victims on the other cluster had been stopped already.

**Cause.** Slurm shows a job as `SIGNALING` until its nodes have answered the notice. The bridge took only a `RUNNING` job for a victim. On a quiet machine 2 of 2,700 listed states were that one, so the tests had passed.
With the nodes' daemons paused for 5 s at the notice, the old build gave the start up and the new one kept it.

**Fix.** Every state that Slurm counts as running is a victim's.

**Test.** A case of `TestOnlyJobsThatSlurmWouldEndAreVictims`.
