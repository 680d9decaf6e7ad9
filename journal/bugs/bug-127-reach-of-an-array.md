# An array was shown while one of its tasks was out of reach

**Found by** a model that read the code. A scenario then showed it, and a tester (a model) did on real processes.

**How it showed.** Two tasks of an array with alternatives ran on different clusters. With the first one's cluster cut off, the array was still shown
as running, where the parent refuses to speak for a single workflow.

**Cause.** The parent checked the clusters of only the last task under way, from the time when all tasks had the same clusters.

**Fix.** While any link is closed, it checks every task that is promised or running.

**Test.** `TestAnArrayIsNotShownWhileAnyTaskIsOutOfReach`.

**Cost.** Such a question is refused for as long as the cut lasts.
