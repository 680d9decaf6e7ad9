# A piece that gave a node back ran again, if the controller missed one question

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-745-shrunk-piece-runs-again.md) that left it.

**Cause.** The pilot asked once for each silence, and took no answer for an answer.

**Fix.** It asks again every 6 s until one comes. Only the first question holds back a verdict.

**Test.** `TestBridgeAsksAgainWhetherANodeWasGivenBack`.
