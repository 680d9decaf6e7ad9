# A dead second node still gave `timeout`, if the bridge was down until Slurm had forgotten the job

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-781-slurms-limit-hides-a-dead-node.md) that left it.

**Cause.** The verdict that the reaper copies to a receipt has no date, so it could not be compared with the piece's own limit.

**Fix.** The receipt says when the script was stopped. If that was at its own limit, Slurm's came later, and the pilot's word counts.

**Test.** `TestReceiptsTimeoutIsNoVerdictIfTheScriptRanToItsOwnLimit`.

**What is left.** By the code, a script that failed early for its dead node, in the same outage, still ends as `timeout`. `TestKnownAnEarlyFailureForADeadNodeIsATimeoutOnAReceipt` shows it with a made-up receipt, and is expected to fail. A tester, which is a model, has since shown it on real Slurm (913).

**Settled.** The reaper now [copies the time of Slurm's verdict](../evidence-on-slurm.md).
