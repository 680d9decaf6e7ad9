# Slurm's `scancel --batch --signal` did not reach a piece's script

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** To Slurm the batch script is the pilot's shell, which ignored such signals so as to survive them. ALRM killed it.

**A wrong guess.** We first left it, in the belief that `scancel --full` signals every process of the job, so that the script would have a forwarded signal twice.
On Slurm 22.05 it signals only the shell's process group: a child in another session got nothing. The script is in another.

**Fix.** The shell traps the signals that users send, and has `tutti` give each to the script's first process, once that has started.

**Test.** `TestBridgePassesOnEachSignalForTheBatchScriptOnce`.

**Cost.** With `--full` the script's own children do not have it, but for Slurm's tasks. Two signals that are sent together may change places. TERM has [a way of its own](bug-1033-owners-sigterm-is-a-lost-node.md), and KILL and the rarer signals [came later](bug-1562-killed-batch-script-runs-again.md).
