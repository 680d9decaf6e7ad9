# 5010: a new limit failed its job

**Found by.** A model tester saw it at 1eb30806, and left it as a lead. It repeated on the real programs.

**How it showed.** `tutti limit` past a deadline exited with 0, and the job failed at once. So would one past a reservation's slot.

**Cause.** Only a submission was checked against those.

**Fix.** The change is refused, and the job keeps its limit.

**Test.** `TestSlurmsCommandsOnJobsThatWait`, for a deadline at a cluster and at the parent.
