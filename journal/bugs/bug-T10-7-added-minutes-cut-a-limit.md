# T10-7: added minutes cut a task's limit

**Found by.** A model tester.

**How it showed.** `Dependency=... TimeLimit=+1` on an array cut a task from 3600 s to 65 s.

**Cause.** With a dependency, the sum was worked out once, from the array's limit.

**Fix.** An array's limits are changed task by task, and then its dependency. If the scheduler refuses that, the new limits stay.

**A wrong guess (T15-1).** The first fix sent the dependency task by task too, which schedulers refuse. Its test had a scripted site, which took that.

**Test.** `TestMinutesAddedWithADependencyAreAddedToEachTasksLimit`.
