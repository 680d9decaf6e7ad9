# A late correction was charged twice

**Found by** a developer, which is a model, in reading the code for [bug 1602](bug-1602-hetjobs-end-heard-after-its-pieces.md). It was shown on the parent alone, not on real processes.

**How it showed.** A requeued workflow turned out to have completed, while a node of another piece was still unheard. When that reported 10 node-seconds more, the history added 20.

**Cause.** The attempt was now both a loss and the workflow's last. The correction was added to the earlier attempts as the first, and replaced the piece's run as the second.

**Fix.** A loss adds nothing to the earlier attempts of a workflow that has finished as it.

**Test.** `TestACorrectionCountsOnceIfItsAttemptHasCompletedAfterAll`.

**Cost.** None.
