# Bug E27: clocks that are wrong alike by under a day are believed

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** After a power cut with no time server, a job starts as early as all the clocks are fast.

**Cause.** Nothing else says how long the power was off.

**Fix.** None. Clocks that are an hour fast after a short cut read the same as right ones after a cut an hour longer. The first site must wait for an admin, and the second must return by itself. [The version that always waited](../vouching-for-clocks.md#with-no-time-server) left every such site dead after each cut.

**Tried** in 1216d08b: only an outage of under 5 s was believed. A site with right clocks and no time server then stayed down after a power cut, and `TestASiteWithNoTimeServerComesBackUnaidedIfMostClocksAgree` failed. It was removed.

**Why no third act is safe.** Every wall clock, monotonic clock and disk reads the same in both cases, so whatever one site does, the other does. To hold only jobs with begin times would miss the sound site's bookings, and still date the other's jobs wrongly.
To wait for an admin breaks the released manual, by which a site whose clocks agree returns from a cut of under a day.

**Test.** `TestKnownClocksThatAreWrongAlikeAreBelieved` is expected to fail.
