# F180: `sacct -D` did not add up to the bill

**Found by.** A model tester, at 1eb30806.

**How it showed.** A preempted run lacked its grace.

**Cause.** `sacct` worked the charge out from the time of the SIGTERM.

**Fix.** A requeue's event saves each piece's charge. The last run that started has the rest of the bill, such as stage-ins, corrections and the graces of older events.

**Test.** `TestAJobsRunsAddUpToItsCharge`, `TestReportsOfAJobThatIsCancelledAfterRequeues`.
