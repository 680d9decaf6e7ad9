# T1-3: A job was completed after its next stage-in had emptied its folder

**Found by** a model that tested the real programs.

**How it showed.** Late word of the first attempt completed it, and its dependent found no result.

**Cause.** Only a script counted as something that may undo an earlier attempt's work.

**Fix.** A stage-in counts too, so the job is held. A child saves that one may have begun. The parent assumes so from when the next attempt has a start, since children stage in with no further order.

**Cost.** Such a workflow may be held although its stage-in had not begun.

**Test.** `TestLateWordOfACompletionHoldsAJobThatHasStagedInAgain`.
