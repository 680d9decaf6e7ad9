# T19-7: `plan` ranked an urgent job as an ordinary one

**Found by.** A model tester, in the third pass.

**How it showed.** It said six hours, and the job started at once.

**Cause.** Only a submission was given the urgent priority.

**Fix.** A plan is too.

**A wrong guess.** The first test passed without the fix, since its job was short enough for backfill.

**Test.** `TestAnUrgentJobIsPlannedAtItsOwnRank`.
