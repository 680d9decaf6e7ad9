# F79: a partner read what the host's prolog printed

**Found by.** A model tester, at 1eb30806.

**How it showed.** A prolog failed as a guest's script was started again. Its last line, with a password, stood in the workflow's events at home.

**Cause.** The texts of a run were cleared of other jobs' ids on their way home, but only a report's reason was cleared of a prolog's words.

**Fix.** Each text of a run is cut where it begins to quote a prolog, an epilog or a health check.

**Test.** `TestAHomeIsNotToldWhatANodeProgramPrinted`. A first test failed the prolog of a replacement, and showed nothing: only a node that already belongs to the run gets an event.
