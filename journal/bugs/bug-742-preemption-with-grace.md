# A piece that Slurm preempted with some grace failed for good

**Found by** a tester, which is a model, on real Slurm. With `srun prog; date` the workflow was `completed`, though its tasks had been killed. The last release has it too.

**Cause.** For the `GraceTime` Slurm signals the steps and leaves the job running. The pilot asked only for the job's state, and so took the signal for one that the owner had sent.

**Fix.** It asks for `PreemptTime` too. A script that fails once that is set was ended by the site, and its workflow runs again.

**Test.** `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`.

**A script that exits with 0.** Taking every such end for a loss [ran finished work again](bug-881-finished-within-the-grace-runs-again.md), and so did [going by the time](bug-914-completed-just-after-a-notice.md).
Neither had evidence that tasks were killed. Slurm has some, with no accounting: `DerivedEC`, the highest status of the job's steps. If that is a death by SIGTERM, the notice took the script's tasks, and it runs again, as it does for a lost node.

**Cost.** Such a script runs again even if it could spare the step, or if the SIGTERM was an earlier one of its own. `srun work; date` and `srun monitor; work` look alike from outside, so no rule suits both.

**What is left.** Any exit with an error is a higher status, and hides the signal. That script is `completed`, as Slurm records it, and that case of the test is expected to fail.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
