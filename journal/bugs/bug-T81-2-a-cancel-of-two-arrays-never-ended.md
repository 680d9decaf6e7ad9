# T81-2: a cancel of two arrays put the leader in an endless loop

A model tester found it within an hour of the change that caused it, which sets a large cancel's jobs aside in slices. `tutti cancel SMALL LARGE` left the leader spinning, with no fault.

**Cause.** A sweep keeps its place within an array from one slice to the next. If the array ended in between, the sweep went on to the next id and kept that place.
In a smaller array the place was past the end, so the loop neither did work nor moved on. In a larger one it would have skipped tasks.

**Fix.** The place goes back to zero with every step to another id.

**Test.** `TestACancelGoesOnPastAnArrayThatEndsBetweenTwoSlices`, which hangs without the fix.
