# A completed job ran again for an agent that restarted at its launch

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. The script had exited with 0 within milliseconds. The fixes had caused it.

**Cause.** A share that was never confirmed, and then vanished, was taken for a node that broke at the start.

**Fix.** For an ordinary job's script it counts as a start that was missed 1 s after the launch. No step can have reached it, since steps wait for every node to be heard.

**Tests.** `TestAQuickScriptCompletesThoughAnotherNodesAgentRestartsAtItsLaunch`.

**Cost.** A script that reaches such a node by its own means, and exits with 0 within 0.75 s, completes.

**A wrong turn.** I first allowed the whole start window of 4 s. The test of the order of reports then found a job that completed though its node had been shut down after 3 s.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
