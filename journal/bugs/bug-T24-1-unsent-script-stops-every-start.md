# T24-1: a large script with nowhere to go stopped every start

**Found by.** A model tester, who tried our fix of F143.

**How it showed.** Its machine died as its stage-in ended, and no other job started for as long as it waited for another.

**Cause.** Since F143's fix, starts wait while a script crosses, and one with no agent to go to counted as crossing.

**Fix.** It does not count.

**Test.** `TestAScriptWithNowhereToGoHoldsUpNoStart`.
