# The optional nodes of a range displaced a promise

**Found by** a tester (a model), on real processes. It came with [the change to joint starts](bug-095-displacing-at-the-wrong-start.md).

**How it showed.** A higher workflow asked for `a:1-2`. It was given two nodes, and a fixed start was put back 4 h. With one it would have started just as soon.

**Cause.** A quote is made without the lower holds, and the parent sized ranges by that room. It also ignored lower holds that it had sent since the quote.

**Fix.** Such a quote now says how far the ranges can grow at each start, with only those holds gone that the least nodes displace. The parent takes every later hold off that, whatever its priority.

**Tests.** `TestARangeTakesNoOptionalNodeFromALowerHold`. In `TestStartsFollowPrioritiesThroughEarlyEndsDrainsAndRanges`, no promise may be lost that fits beside a new range's least nodes.
Without the fix, 22 of 200 seeds failed that.

**Cost.** The work on one quote has a bound. Among hundreds of lower holds in its way, a range gets its least nodes at the later starts.

**What failed.** The seeded test first took the least nodes from the job's status, which shows those that were given, and so passed without the fix.
