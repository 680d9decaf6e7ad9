# T13-2: a job for later kept nodes idle, though its cap would be full

**Found** by a model that tested the fix of F178, on real processes. A lower job waited for five hours.

**Cause.** The copy of the cap under which it was planned counted no runs.

**Fix.** A cap has a timeline of its runs, and a late entry must fit that at its own time.

**Test:** `TestAJobThatBeginsLaterIsReservedOnlyIfItsCapWillHaveRoom`.
