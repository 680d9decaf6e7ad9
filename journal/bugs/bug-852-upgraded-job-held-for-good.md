# After an upgrade, a job whose second attempt had begun was held for good

**Found by** a tester, which is a model, on real processes. It shares its cause with [500](bug-500-completion-behind-a-given-up-start.md), whose entry has the test, and the fix or why there is none.
