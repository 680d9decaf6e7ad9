# The slack on one cluster pushed a workflow out of its gap on another

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-714-hold-shuts-out-a-slipping-start.md). No release has it.

**How it showed.** A workflow fitted a gap with under 4 s to spare. It was promised an hour later, and a lower job took the gap.

**Cause.** Each cluster cut 4 s off its opening, and the parent never heard of the true start.

**Fix.** The slack is undone.

**Test.** `TestAWorkflowBehindAReservedStartTakesATightGapOnAnotherCluster`.

**Cost.** None. 714 was then fixed with slack that is part of the plan.
