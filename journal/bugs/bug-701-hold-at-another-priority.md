# A hold does not count against its owner's jobs of a higher priority

**Found by** a tester, which is a model, on real processes. It shares its cause with [700](bug-700-holds-not-counted.md), whose entry has the test, and the fix or why there is none.
