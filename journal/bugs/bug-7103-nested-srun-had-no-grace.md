# 7103: the tasks of an srun that a task had called had no grace

**Found by** a tester, which is a model (T38-3). It is narrowed, and not closed.

**How it showed.** At `tutti cancel` the inner `srun` said "forcing job termination", and its tasks were killed at once.

**Cause.** A guard gave SIGTERM to every process of the outer step, and an `srun` answers that by killing its tasks. Only the watchdog spared those.

**Fix.** A guard spares an `srun` that has a step, by the watchdog's own rule. Its tasks have their SIGTERM from the guards of their nodes.

**What is left.** A guard raises no shield, so a task that passes SIGTERM on still kills them. It is no ancestor of the `srun`, and could not trace it under a `ptrace_scope` of 1.
By reading, so does a task that exits at the signal, since Slurm then kills what is left of its step.

**Tests.** `TestBridgeLeavesTheirGraceToTheTasksOfANestedSrun`, on real Slurm. `TestBridgeLeavesTheirGraceToTheTasksOfANestedSrunThatIsPassedSIGTERM` is expected to fail.
