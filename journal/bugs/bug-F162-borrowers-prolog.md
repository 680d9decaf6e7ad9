# F162: a borrower's nodes counted twice during its prolog

**Found** by a model that tested the order and the appointments, on real processes. A lower job then passed a higher one.

**Cause.** Only runs covered a reservation's idle room.

**Fix.** A borrower's preparation does too.

**Test:** `TestNoLowerJobPassesWhileABorrowerIsPrepared`.
