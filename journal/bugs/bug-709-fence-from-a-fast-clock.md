# A job that started under a fast clock was fenced for as long as that was wrong

**Found by** a tester, which is a model, on real processes. It shares its cause with [708](bug-708-times-from-a-fast-clock.md), whose entry has the test, and the fix or why there is none.
