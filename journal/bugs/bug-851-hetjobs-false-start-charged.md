# A hetjob's false start was charged for its other pieces

**Found by** a tester, which is a model, on real processes. It shares its cause with [704](bug-704-false-start-charged.md), whose entry has the test, and the fix or why there is none.
