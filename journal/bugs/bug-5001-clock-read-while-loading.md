# 5001: the parent read the clock while it loaded its rows

**Found by.** The scenarios, at d764fe5c.

**How it showed.** Two scenarios with fast clocks found that the site's time had gone back by a day.

**Cause.** F34's fix asked whether a workflow waits for an epilog each time that it was shown, and loading shows it. A standby loads before its time is settled.

**Fix.** The question reads no clock until the term has begun.

**Test.** `TestAWorkflowFromAFastParentKeepsItsPlace`.
