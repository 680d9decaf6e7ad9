# T23-6: a workflow that is capped behind a waiting job keeps its cap on its other clusters

**Found by.** A model tester, who tried our fix of E46.

**How it showed.** A short job waited 20 hours on an idle cluster.

**Cause.** Only runs and missing nodes count in the time until which a part is barred.

**Fix.** None yet. The reserved start of an ordinary job ahead of it could count too, but only a full plan knows that.

**Test.** `TestKnownAWorkflowBehindAWaitingJobKeepsItsCapElsewhere` is expected to fail.
