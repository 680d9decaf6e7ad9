# T32-2: a slow backup took a job that never started for ended

**Found by.** A model tester, who also proposed the mend. It came with the fix of 5019.

**How it showed.** After the restore, `release --restored` left the job held, with a reason that invited settling it.

**Cause.** A finished array with any started task counted as having met its dependencies. A detached task shows no such thing. We had searched for readers of the array's list, and this place inferred without reading it.

**Fix.** The array must also have nothing left to wait for.

**Test.** `TestAnArrayThatEndedWhileItWaitedShowsNothingByADetachedTasksStart`.
