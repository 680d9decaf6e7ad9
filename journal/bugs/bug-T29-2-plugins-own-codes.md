# T29-2: pieces that a plug-in refuses wait, and stop their owner's others

**Found by** a tester, which is a model, on real Slurm. It is narrowed.

**Cause.** Since [5403](bug-5403-plugins-refusal-waits-for-ever.md), a probe that a plug-in refused kept one of its owner's 16 places for 10 minutes. A refusal with a code that the bridge does not know is taken for a passing failure, and keeps its place for ever.

**Fix.** A probe of the first kind has no place. `TestProbesThatAPluginRefusesLeaveTheirPlacesToOthers` shows that.

**Still open.** The second kind. Taking every failed submission for a refusal would fail sound workflows in a long fault of the controller's, so the codes need sorting. That was not tried, for lack of time.

**Test.** `TestPartsThatAPluginRefusesWithAnUncommonCodeFailAndStopNoOther` is expected to fail, with both harms. It gives the bridge the plain error that `slurmcli` makes of such a refusal, so a fix there must change the test's error too.

**Closed** in [agreeing with real Slurm](../agreeing-with-slurm.md#one-rule-for-refusals).
