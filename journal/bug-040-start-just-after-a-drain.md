# A job starts on a node that has just been drained

**Found by** a model, when drains and windows were written.

**How it shows.** A workflow that was armed, or a job whose order was on its way, starts up to 7 s after a drain or window has been acknowledged.

**Cause.** Its nodes were given out before the request came. The manual counts it as running, and `maintenance add` lists it.

**Why it stays.** The order may already be with the agent, or the partners may have had go, and no message is sure to overtake those. Stopping the piece would start its partners alone. The other way is to hold
the admin's answer back for up to 7 s. That changes no start, and breaks the promise that calls are answered within 2 s. We tried neither.

**Test.** `TestKnownAnArmedWorkflowStartsOnANodeThatHasJustBeenDrained` is expected to fail.
