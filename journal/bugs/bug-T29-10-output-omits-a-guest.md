# T29-10: `tutti output` left out a held workflow's guest

**Found by.** A model tester. The release has it too.

**How it showed.** After a requeue, the command printed the home's piece alone, and exited with 0. The owner of a workflow in doubt needs just that output to settle it.

**Cause.** A requeued job no longer names its last run's files. The command works them out, which it cannot do for another site.

**Narrowed.** It now prints the rest, names the partner's cluster, and fails.

**Still open.** The file cannot be read from home. A home piece's file that only its node has is still left out with no word, since it looks like one that was never opened. Both need the parent to keep the last run's files, which was not tried.

**Test.** `TestOutputNamesTheGuestOfAHeldWorkflowThatItLeavesOut`, whose last part is expected to fail.

**Since fixed.** [Schedulers now keep the last run's files](../six-wrong-answers.md#t29-10-the-last-run-of-a-requeued-job).
