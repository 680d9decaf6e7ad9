# Bug F121: a dead leader's `power_off` ended a new job

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The next leader's try failed, the machine was heard again and took a job, and the first program then switched it off.

**Cause.** The end of any try cleared the time until which the nodes stay out.

**Fix.** The end of a try puts back the time that it found, which covers any earlier program.

**Test.** `TestAFailedPowerOffDoesNotEndTheWaitForAnEarlierLeaders`.
