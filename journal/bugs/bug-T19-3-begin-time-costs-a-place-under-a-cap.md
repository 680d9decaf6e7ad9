# T19-3: a begin time cost a job its place under a cap

**Found by.** A model tester, in the third pass.

**How it showed.** A younger job of 20 hours took the cap from one that was to begin in 10 s.

**Cause.** The line went by begin time, so that a job for later would not block it. F178 had since given those a line of their own.

**Fix.** The line goes by submit time. An ordinary job is late until a second before it may begin, so short ones still pass it. A late job's claim counts by fair-share, as a turn does.

**Test.** `TestABeginTimeCostsAJobNoPlaceUnderItsCap`.
