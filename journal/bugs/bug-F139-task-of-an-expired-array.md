# F139: a task of an expired array could not be named

**Found by.** A model tester, at 1eb30806.

**How it showed.** `afterok:ID_0` was refused, with the state of the whole array, and so was `aftercorr`.

**Cause.** A task's id follows from its place among the indices, which went with the array.

**Fix.** An array's indices outlive it, and come with the refusal of a call that names it.

**What is left.** Arrays that an earlier version expired have lost theirs. Their tasks can be named by their own ids.

**Test.** `TestTheTasksOfAnExpiredArrayCanStillBeNamed`.
