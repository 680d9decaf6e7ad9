# T26-6: a job behind a fenced one was told that it started now

**Found by.** A model tester, who tried our fix of E77.

**How it showed.** It waited beside an idle node for minutes.

**Cause.** Since E77's fix a pass keeps a fenced job's nodes, and the plan for estimates did not.

**Fix.** Both do, so the reserved start is right. The likely start comes from a rehearsal that still lends them, so the tester's script still fails, as part of the test is expected to.

**Test.** `TestAJobBehindAFencedOneIsNotToldThatItStartsNow`.
