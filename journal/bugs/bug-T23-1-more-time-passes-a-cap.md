# T23-1: more time for a run took its account past its cap

**Found by.** A model tester, who tried our fixes of caps and singletons. It came with them.

**How it showed.** A workflow started beside it, on twice the cap.

**Cause.** Since T19-15 a hold may count on a run's end.

**Fix.** More time stops short of such a hold.

**Test.** `TestAWorkflowThatBeginsAfterARunHasItsWholeCap`.
