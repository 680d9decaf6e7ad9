# 5021: the outside check's `partners` plan could leave order unchecked

**Found by.** A developer, with seed 7001.

**How it showed.** The run failed, though no rule did: promise 4 had no checks.

**Cause.** Order is judged on convoys of like workflows, and a fault at any of a convoy's three sites excuses it. Faults fill most of a run, and this one's met every convoy. We first suspected an excuse from our own fixes, but that judge is as it was released.

**Fix.** Each home sends one more convoy once its other work has finished.

**Test.** `check run --plan partners --seed 7001`.
