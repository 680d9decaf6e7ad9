# 5200: a trap for SIGTERM repeated a workflow for ever

**Found by** a model tester, as a lead.

**How it showed.** A service or partner with `trap 'tutti requeue' TERM` had its workflow run 12 times in 13 s, whether the work completed or failed.

**Cause.** A request counted in any grace.

**Fix.** It is refused in a piece that is stopped for that end, or whose own script has exited (T22-4), unless the piece has had a warning or a signal, and so may be part of a checkpoint.

**Way not taken.** To count a try would still repeat finished work four times, and would hold a sound chain of short runs.

**Test.** `TestATrapThatAsksForARequeueDoesNotRepeatAWorkflowThatHasEnded`.
