# A piece that Slurm preempted with some grace failed for good

**Found by** a tester, which is a model, on real Slurm. With `srun prog; date` the workflow was `completed`, though its tasks had been killed. The last release has it too.

**Cause.** For the `GraceTime` Slurm signals the steps and leaves the job running. The pilot asked only for the job's state, and so took the signal for one that the owner had sent.

**Fix.** It asks for `PreemptTime` too. A script that ends once that is set was ended by the site, and its workflow runs again.

**Test.** `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`.

**Cost.** A script that ignores the signal and finishes within the grace runs again. Its exit cannot be told from that of one whose tasks were killed.
