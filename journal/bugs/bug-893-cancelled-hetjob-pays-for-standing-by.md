# A hetjob that was cancelled after its script had exited paid for standing by

**Found by** a tester, which is a model, on real processes. It shares its cause with [18](bug-018-charges.md), whose entry has the test, and the fix or why there is none.
