# F178: a job for next week used its cap today

**Found** by a model that tested the order and the appointments, on real processes. The whole account waited.

**Cause.** Its priority put it first in line.

**Fix.** A job whose begin is over three horizons away leaves the line. It counts only against lower jobs that would still run at its begin. It is planned under a copy of the cap meanwhile, so it keeps its reserved start.

**Test:** `TestAJobThatBeginsLaterKeepsItsCapOnlyFromThoseThatWouldDelayIt`.
