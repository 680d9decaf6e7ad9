# 5406: a plug-in that edited scripts stopped every workflow

**Found by** a model tester. The fix for [E62](bug-E62-job-with-a-pilots-name.md) caused it.

**Cause.** A pilot was known by its script's first two lines, and the plug-in put one between them.

**Fix.** The mark may be anywhere in the script, and a job whose number the bridge was given needs none.

**Test.** `TestBridgeWorksWithANewPluginThatEditsScriptsAndRefusesRoot`, on real Slurm.
