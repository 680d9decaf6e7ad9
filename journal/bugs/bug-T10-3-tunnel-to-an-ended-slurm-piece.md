# T10-3: a connection to a piece that had ended on Slurm hung

**Found by** a tester, which is a model. The workflow then timed out.

**Cause.** With the pilot gone nobody answered, which looks like an outage.

**Fix.** The bridge's machine answers for a piece that has ended, as an agent does.

**Test.** `TestBridgeAnswersForAPilotThatHasGone`, on real Slurm.
