# 1720: a preempted piece was completed if Slurm heard late of its step's death

**Found by** a developer, which is a model, on real Slurm, after one unexplained failure of `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`, "and the script goes on".

**How it showed.** With a SPANK plugin that takes 0.5 s over a step's end, `srun work; true` is `completed` though the notice killed its task. Without the plugin it runs again.

**Cause.** [The fix of bug 742](bug-742-preemption-with-grace.md) reads `DerivedEC` once, as the script exits. But `srun` can exit before the controller has the step's status.

**Fix.** If a script completes after a notice, the pilot reads the status again 1.5 s later.

**Test.** `TestAStepsDeathThatSlurmHearsOfLateStillCountsAfterANotice`.

**Cost.** Such a piece ends 1.5 s later. One that leaves a step behind may now run again, if the pilot's own SIGTERM is what ends that. A step whose end takes Slurm longer still is missed, as is one behind an earlier failure, which is the known issue of a preempted piece that goes on.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
