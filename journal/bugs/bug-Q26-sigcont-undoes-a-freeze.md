# Q26, A7: a frozen attempt worked on beside the next

**Found by** a tester, which is a model.

**How it showed.** A CPU limiter outside the job stopped and continued its script ten times a second. The frozen script kept over 90% of its pace.

**Cause.** With no control group a freeze is SIGSTOP, and it was only repeated twice a second.

**Fix.** A script that is found to have gone on three times in one freeze is killed. For 2 s after the freeze, and after each find, it is looked at every 20 ms.

**What went wrong on the way.** Killing at the first find would kill every frozen job whose machine is paused and resumed by signals. Our first form looked for running processes only after it had stopped them all again, and so found none.

**Test.** `TestAFrozenScriptThatKeepsBeingLetGoIsKilled` and `TestAFrozenScriptOutlastsOneSIGCONT`.

**What it costs, and what stays.** Such a job loses its attempt in an outage that it would have outlasted. One SIGCONT still gives it up to 0.5 s.
