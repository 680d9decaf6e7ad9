# A workflow that loses a machine near its limit loses its place

**Found by** a tester, which is a model, on real processes, in reading the same fix for ordinary jobs. A machine died 4 s before the limit. A lower job took the other node at the limit, and the workflow waited an hour. The last release does the same.

**Cause,** by reading. `YieldsInDoubt` leaves out leased runs, and `MayRetry` is false for a timeout, so the part is not queued again while a node is silent.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
