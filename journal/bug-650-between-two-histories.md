# A job whose end is heard late falls between two histories

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-407-end-when-the-parent-heard.md) that gave workflows the same fault. That is undone. Ordinary jobs have it in the last release too, and it is still open.

**How it shows.** A job ends while its agent is paused. A report up to now succeeds without it. The next report, from that time on, lacks it too, since its end is then dated before.

**Cause.** `History` selects by the true end, and answers for a period in which a silent job may turn out to have ended.

**No fix was tried.** It could select by when the end was heard, or refuse a period that reaches past a silent job's last word.

**Test.** `TestAJobWhoseEndIsHeardLateIsInOneOfTwoAdjoiningHistories`, which is expected to fail.
