# T23-4: a range was sized by runs that end before it begins

**Found by.** A model tester, who tried our fixes of caps and singletons. It came with them.

**How it showed.** It ran on one node of four.

**Cause.** Its seat left those runs out, and its spare room did not.

**Fix.** Both do.

**Test.** `TestAWorkflowThatBeginsAfterARunHasItsWholeCap`.
