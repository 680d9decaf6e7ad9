# E33: `sacct -D` lacks the runs that a history has dropped

**Found by.** A model that read the code.

**How it showed.** A job that ran more than 17 times has no rows for its first runs, and the command warns of that.

**Cause.** A job's history is bounded, since it is saved with the job at each change.

**Still open.** A table with a row for each attempt was not tried. The rows of a finished job now add up to its bill all the same (F180). The ends that an earlier version did not save cannot come back.

**Test.** `TestKnownSacctLacksRunsThatAHistoryHasDropped` is expected to fail.
