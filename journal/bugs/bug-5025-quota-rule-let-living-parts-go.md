# 5025: the outside check left parts out of a quota that had not ended

**Found by.** A model tester, reading 4ee98d57 against the released manual.

**How it showed.** By reading. That change rightly stopped counting a running workflow's part that has ended at its host, but took a script's last sign of life for its end. So a part that was frozen for good, one whose tasks outlived its script, and a new attempt that had yet to write a note could all pass the quota unseen.

**Fix.** The script must have exited or had its SIGTERM, no task of its piece may be seen later, and no attempt may begin within the next second.

**Test.** Three more forgeries of that rule, one for each case, in `check/judge/abroad_test.go`. The test fails without the fix.
