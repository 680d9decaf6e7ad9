# A large throttled array ran its tasks out of order

**Found by** a tester (a model), on real processes.

**How it showed.** `--array 0-19999%1` ran tasks 0, 11520, 15104, 1, 2 and so on.

**Cause.** A large array is made or released 256 tasks at a time, and each slice seats its own tasks. Letting in the others waited for the last slice. A seat that came free
meanwhile went to the first task of the next slice.

**Fix.** Before each slice, free seats go to the earlier tasks that wait.

**Test.** `TestTheTasksOfALargeArrayAreLetInByIndex`, for a submission and for a release.

**Cost.** None.
