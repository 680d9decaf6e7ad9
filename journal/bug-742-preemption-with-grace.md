# A piece that Slurm preempted with some grace failed for good

**Found by** a tester, which is a model, on real Slurm. With `srun prog; date` the workflow was `completed`, though its tasks had been killed. The last release has it too.

**Cause.** For the `GraceTime` Slurm signals the steps and leaves the job running. The pilot asked only for the job's state, and so took the signal for one that the owner had sent.

**Fix.** It asks for `PreemptTime` too. A script that fails once that is set was ended by the site, and its workflow runs again.

**Test.** `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`.

**What is left.** Taking every such end for a loss [ran finished work again](bug-881-finished-within-the-grace-runs-again.md). So a script that loses its tasks and still exits with 0 is `completed`, as Slurm records it. That case of the test is expected to fail.
