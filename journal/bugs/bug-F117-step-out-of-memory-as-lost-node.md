# F117: a step that ran out of memory as it started counted as a lost node

**Found by.** A model tester, at 1eb30806.

**How it showed.** A script with 100 small tasks in a small slice ran five times and was held, with no word of memory.

**Cause.** Tasks inherit `oom_score_adj`, so their supervisor has theirs while it starts them, and is the largest. Any killed supervisor was a failure of its node.

**Fix.** If a supervisor dies of SIGKILL, and the kernel has counted a kill for memory since the step began, the step fails with 137 and says why. Its tasks die with it. What they had started lives until the job ends.
Setting each task's score after its start would miss its first children. A program in between would cost each task time and memory.

**Test.** `TestASupervisorThatIsKilledForMemoryFailsOnlyItsStep` and `TestASupervisorThatIsKilledForMemoryLosesNoNode`.
