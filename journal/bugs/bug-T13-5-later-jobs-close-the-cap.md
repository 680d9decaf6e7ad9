# T13-5: jobs for later still closed an idle cap

**Found** by a model that tested the fix of F178, on real processes. `tutti plan` said that there was room.

**Cause.** A job that they held back stopped all behind it. Their nodes were added up though they never overlapped. And a plan had a count of its own.

**Fix.** Up to 64 such jobs are passed over, only the peak counts, and plans use the same code.

**Test:** `TestJobsThatBeginLaterHoldBackNoneThatFitsBesideThem`.
