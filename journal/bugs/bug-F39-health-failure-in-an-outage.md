# F39: A health check that failed in an outage was forgotten

**Found by** a model that tested the real programs.

**How it showed.** The sick node took jobs when the scheduler returned.

**Cause.** The failure was told once, into no session.

**Fix.** Each inventory repeats it, until a scheduler has saved it or a later check has ended.

**Test.** `TestAHealthCheckThatFailsInAnOutageIsTold`.
