# 5018: an ensemble's members failed where a workflow is held

**Found by.** A run of all the testers' scripts.

**How it showed.** F25's script had 9 of 60 members fail. We had put its exit code down to the hold that it does not expect, and had not read its output.

**Cause.** Whether a piece has a script was read from its spec, and a task's scripts are its array's. So members had neither F25's hold nor that for a cut between pieces.

**Fix.** It is read from the task that the piece is given.

**Test.** `TestAnEnsemblesMemberIsNotFailedByAServiceThatEndsWithItsModel`.
