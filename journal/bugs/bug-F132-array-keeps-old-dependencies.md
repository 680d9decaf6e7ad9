# F132: `tutti after` left an array's old dependencies

**Found by.** A model tester, at 1eb30806.

**How it showed.** A user mended a chain and cancelled the old predecessor. The mended jobs were cancelled with it.

**Cause.** An array's dependencies lie in two places, its row and its tasks. A change replaced only the one that was named.

**Fix.** A change to an array clears its tasks' own too, in slices. A change to one task was refused at first, which was bug 5019.

**Test.** `TestNewDependenciesReplaceAllOfAnArrays`.
