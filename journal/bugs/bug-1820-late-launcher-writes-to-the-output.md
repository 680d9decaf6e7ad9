# A launcher that was too late could write into a later attempt's output

**Found by** CI, in which `TestALateLauncherSaysThatNothingStarted` failed once.

**Cause.** Two threads can notice that the start is too late. The timer usually wins, and says nothing. If the other did, it had already opened the job's output, and printed its error there.

**Fix.** It only tells the watchdog.

**Test.** That one, which meets the race only by chance.
