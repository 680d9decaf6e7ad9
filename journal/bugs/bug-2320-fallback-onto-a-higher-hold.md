# A displaced workflow fell back onto a higher one's nodes

**Found by** the explorer, whose audit saw twice a workflow's room kept for it.

**Cause.** A fallback is laid only where it lies beyond the hold that has moved. A higher priority displaced that hold, and took nodes that the fallback needed too. The next attempt took the fallback unchecked,
so one kind of node was booked twice, and spares of another made up for it. With no other kind, one of the two would have lost its start.

**Fix.** A hold that is displaced loses a fallback that overlaps it. The workflow then asks afresh.

**Test.** `TestADisplacedHoldLosesTheFallbackThatItCovered`.
