# F189: `output -f` ended within a long grace

**Found by.** A model tester, at 1eb30806.

**How it showed.** The last words of a cancelled job were missing.

**Cause.** It waited for twice the default grace.

**Fix.** It adds the job's own.

**Test.** `TestOutputIsFollowedThroughALongGrace`.
