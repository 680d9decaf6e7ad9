# T10-7: added minutes cut a task's limit

**Found by.** A model tester.

**How it showed.** `Dependency=... TimeLimit=+1` on an array cut a task from 3600 s to 65 s.

**Cause.** With a dependency, the sum was worked out once, from the array's limit.

**Fix.** It goes task by task, as it does without one.

**Test.** `TestMinutesAddedWithADependencyAreAddedToEachTasksLimit`.
