# Slurm's `scancel --batch --signal` does not reach a piece's script

**Found by** a tester, which is a model, on real Slurm. The last release has it too. It is still open.

**Cause.** To Slurm the batch script is the pilot's shell, which ignores such signals so as to survive them.

**Why it stays.** The shell could pass them on. But with control groups, `scancel --full` gives a signal to the shell and to the script alike, and the shell cannot tell which option was used. The script would then have it twice,
and many take a second signal for an order to quit at once. We did not build it. `tutti signal` reaches the script once.

**Test.** `TestBridgeKnownASignalForTheBatchScriptIsSwallowed`, which is expected to fail.
