# T26-6: a job behind a fenced one was told that it started now

**Found by.** A model tester, who tried our fix of E77.

**How it showed.** It waited beside an idle node for minutes.

**Cause.** Since E77's fix a pass keeps a fenced job's nodes, and the plan for estimates did not.

**Fix.** The pass, that plan and the rehearsal behind the likely start all keep them, by one function.

**What failed.** A first fix left the rehearsal out, so only the reserved start was right.

**Test.** `TestAJobBehindAFencedOneIsNotToldThatItStartsNow`.
