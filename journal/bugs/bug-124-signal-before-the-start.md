# A signal just before T killed a workflow at birth

**Found by** a tester, which is a model. `tutti signal USR1` was accepted 1.5 s before T, and reached the scripts before they had set a trap.

**Cause.** A workflow counted as started from its go, which is 2 s before T.

**Fix.** It takes signals only once it is shown as running.

**Tests.** `TestASignalBetweenGoAndTheStartIsRefused`.

**Cost.** A signal [waits](bug-403-running-workflow-said-not-to-be.md) between the start and word of it.
