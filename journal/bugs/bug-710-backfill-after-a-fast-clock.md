# After a fast clock was put right, backfill delayed a higher job

**Found by** a tester, which is a model, on real processes. It shares its cause with [708](bug-708-times-from-a-fast-clock.md), whose entry has the test, and the fix or why there is none.
