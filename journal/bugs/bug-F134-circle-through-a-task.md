# F134: `tutti after` closed a circle through an array's task

**Found by.** A model tester, at 1eb30806.

**How it showed.** A task waited for a job, and that job was then set to wait for the task's array. Or a task was set to wait for the one that follows it by `aftercorr`. Both were accepted, and waited for ever.

**Cause.** The client's walk went from a task to its array, and never from an array to its tasks. It also took `aftercorr` for a wait on the other array's own dependencies.

**Fix.** An array now stands for its own dependencies and those of all its tasks, and a task for its array's own and its own. The first idea, one more edge from an array to its tasks, would have led from a task to its siblings, and refused sound changes. Tasks are read in one `Details` call.

**Test.** `TestACircleIsRefusedThroughATask`.
