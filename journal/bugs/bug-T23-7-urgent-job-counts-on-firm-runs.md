# T23-7: an urgent job keeps nodes idle for draining ones that it cannot clear

**Found** by a model that tested the fix of T19-12, on real processes. A job of one minute waited beside four idle nodes.

**Cause.** That fix lets an urgent job count on every draining node at once, whether or not its run can be preempted.

**Open.** The stock of absent nodes needs a second timeline, without the preemptible runs.

**Test:** `TestKnownAnUrgentJobCountsOnADrainingNodeThatItCannotClear` is expected to fail.
