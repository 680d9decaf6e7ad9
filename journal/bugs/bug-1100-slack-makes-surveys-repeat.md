# The slack made surveys repeat for a workflow that awaited absent nodes

**Found by** a developer, which is a model, in reading [its own fix](bug-714-hold-shuts-out-a-slipping-start.md). It was not tried on real processes, and no release has it.

**How it showed.** With a cluster's clock a little ahead of the parent's, each survey led to a new joint start, a write and another survey.

**Cause.** Such a part can start 5 s after any survey, with its slack. The parent takes a joint start within 5 s for now, which no longer covered that.

**Fix.** That bound includes the slack.

**Test.** `TestAJointStartThatSlipsAlongWithTheClockIsToldOnce`.

**Cost.** None.
