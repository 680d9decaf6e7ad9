# T23-7: an urgent job kept nodes idle for draining ones that it could not clear

**Found** by a model that tested the fix of T19-12, on real processes. A job of one minute waited beside four idle nodes.

**Cause.** That fix let an urgent job count on every draining node at once, whether or not its run could be preempted.

**Fix.** It counts on the others only from the ends of their runs, as any job does.

**Test:** `TestAnUrgentJobCountsOnNoDrainingNodeThatItCannotClear`.
