# 1720: a preempted piece is completed if Slurm hears late of its step's death

**Found by** a developer, which is a model, on real Slurm, after one unexplained failure of `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`, "and the script goes on". It is still open.

**How it showed.** With a SPANK plugin that takes 0.5 s over a step's end, `srun work; true` is `completed` though the notice killed its task. Without the plugin it runs again.

**Cause.** [The fix of bug 742](bug-742-preemption-with-grace.md) reads `DerivedEC` once, as the script exits. But `srun` can exit before the controller has the step's status.

**Not tried,** for want of time. After a notice, the pilot could wait until Slurm lists no step of the script's, and read the status again. It must not take its own SIGTERM to leftover tasks for the notice's.

**Test.** It has none of its own yet.
