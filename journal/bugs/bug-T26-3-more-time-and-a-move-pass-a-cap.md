# T26-3: more time and a move took an account past its cap

**Found by.** A model tester, who tried our fix of T23-1.

**How it showed.** The workflow moved up beside the run that had been lengthened.

**Cause.** The bound went by the hold's present start.

**Fix.** It goes by its begin time, which is as far as it can move.

**Test.** `TestMoreTimeUnderACapGoesByWhatAHoldMayNeed`.
