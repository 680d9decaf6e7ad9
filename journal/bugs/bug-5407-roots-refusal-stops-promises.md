# 5407: nothing was promised where Slurm refused root's pulse

**Found by** a model tester, with a bridge that started before the controller, and with a QOS that has a least size. The fix for [E115](bug-E115-holds-without-a-reaper.md) had turned a warning into that.

**Cause.** The bridge learned whether root may have jobs only as it started, and from only some refusals.

**Fix.** Any refusal of root's job, at any time, has it use a trigger and an owner's job instead.

**Test.** `TestBridgeWorksWithANewPluginThatEditsScriptsAndRefusesRoot`, on real Slurm.
