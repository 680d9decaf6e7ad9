# A piece that once ended a step with SIGTERM runs again after a preemption's notice

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 742, which caused it. The last release lets it complete.

**Cause.** Slurm keeps only the worst status of all a job's steps, and not when it came. So an earlier SIGTERM of the script's own looks like the notice's.

**Why it stays.** A reading from before the notice would tell them apart, but the notice comes unannounced, so every running piece would have to poll the controller. Undoing that fix would again call
`srun work; date` completed when its tasks were killed, which takes far less to meet and lets dependents run on half a result.

**Tried, and failed.** Each guard watched its node's spool folder for the sockets of steps, and said at its own SIGTERM whether one had been there within a second. That let this bug's cases complete.
But Slurm signals each step separately. With the guard's `slurmstepd` paused for 2 s across the notice, a piece of one node was `completed` with its tasks killed, in two runs of two. Without the change, or without the pause, it ran again.

**Test.** A case of `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace` is expected to fail.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
