# 1031: a script that Slurm killed for its memory had "lost a node", and ran five times

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** With `OverMemoryKill` Slurm kills the whole batch step, the pilot too, and records only `FAILED` and the signal. Any killed pilot counted as a failed node.

**Fix.** Under that setting, a batch script that itself died of SIGKILL is read as `OUT_OF_MEMORY`, so the workflow fails once. If only the pilot is killed, the script exits with a code, and that is still a loss.

**Test.** `TestABatchScriptThatSlurmKillsForItsMemoryHasFailed`.

**Cost.** There, anyone's SIGKILL of the batch script fails the workflow, and is blamed on memory. `OOMKillStep`, of later versions, was not tried.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
