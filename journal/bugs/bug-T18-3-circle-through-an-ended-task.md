# T18-3: a circle was seen through a cancelled task

**Found by.** A model tester who read that fix.

**How it showed.** A job could not wait for a cancelled task of an array that waited for it.

**Cause.** The walk went from every task to its array's dependencies.

**Fix.** `Details` names the array only of a task that has not finished.

**Test.** `TestNoCircleIsSeenThroughWhatATaskNoLongerWaitsFor`.
