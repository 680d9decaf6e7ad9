# T13-3: a job of one minute cost a later workflow its reserved start

**Found** by a model that tested the fix of F178, on real processes. A lower job then took its nodes.

**Cause.** A late workflow had to fit beside today's runs, since it might be given a hold.

**Fix.** It is [planned like a late job](bug-T13-2-later-job-idles-nodes.md), and gets no hold while it is late.

**Test:** `TestAJobThatBeginsLaterIsReservedOnlyIfItsCapWillHaveRoom`.
