# F181: `sacct` counted a requeued and then cancelled job on the smallest node

**Found by.** A model tester, at 1eb30806.

**How it showed.** Its CPU time was a sixteenth of the bill.

**Cause.** With no last run it had no CPUs, and passed for a queued job.

**Fix.** Its summary takes the CPUs of its last run from its history. If it has another choice of nodes by then, the figure is left empty.

**Test.** `TestReportsOfAJobThatIsCancelledAfterRequeues`.
