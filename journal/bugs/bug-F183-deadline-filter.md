# F183: `sacct -s DL` listed nothing

**Found by.** A model tester, at 1eb30806.

**How it showed.** Jobs that had missed their deadlines were not found by that state.

**Cause.** The history was asked only for four final states.

**Fix.** That is a fifth.

**Test.** `TestSacctFindsAJobThatMissedItsDeadlineByItsState`.
