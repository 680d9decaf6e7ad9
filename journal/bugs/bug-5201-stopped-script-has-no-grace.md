# 5201: a script that had been stopped never ran its handler

**Found by** a model tester, as a lead.

**How it showed.** After `kill -STOP` and a cancel, it was killed at the end of its grace.

**Cause.** Only processes that Tutti itself had stopped got SIGCONT.

**Fix.** Any that is stopped gets it, after SIGTERM.

**Test.** `TestAScriptThatHasBeenStoppedStillHasItsGrace`.
