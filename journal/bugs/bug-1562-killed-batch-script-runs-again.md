# 1562: `scancel --batch` of a piece ran its workflow again

**Found by** a tester, which is a model, on real Slurm. So did `--signal=ABRT` or `34`. The last release has it too.

**Cause.** The batch script trapped only nine signals. When its shell dies of another, Slurm calls the job `FAILED`, and the bridge read any code over 128 as a lost node.

**Fix.** The shell traps and passes on every signal that it can, and the pilot has a process group of its own, where `--full` does not reach it.
A job that is `FAILED` because the shell itself died of SIGKILL counts as cancelled, and the reaper writes that on the receipt. A pilot that outlives its shell asks Slurm, and stops the script once the job has ended.
A killed pilot still makes the shell exit with a code, which is a loss. `NODE_FAIL`, `PREEMPTED` and [a kill for memory](bug-1031-killed-for-memory-runs-again.md) come first, as before.

**What failed.** Go cannot catch signal 34. I first had the shell turn its pilot's code 162 into a cancel, but a script may exit with that too.
Only SIGKILL counts, since Slurm may show the error number of a failed launch as a signal.

**Tests.** `TestBridgeCancelsAWorkflowWhoseBatchScriptIsKilled`, `TestBridgeLearnsOfAKilledBatchScriptThatSlurmHasForgotten` and `TestBridgePassesOnSignalsThatWouldKillAShell`, on real Slurm.
A case of `TestABatchScriptThatSlurmKillsForItsMemoryHasFailed` had asserted the old reading.

**Cost.** Anyone's SIGKILL of the shell cancels the workflow, since Slurm does not say whose it was. Under `OverMemoryKill` it fails it. Signals 32 and 33, which are the C library's own, cannot be trapped and still count as a loss (`TestKnownABatchScriptThatDiesOfSignal32HasNoVerdict` is expected to fail).
Only `proctrack/linuxproc` was tried.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
