# F38: An epilog was told 0:0 for a script that had failed

**Found by** a model that tested the real programs.

**How it showed.** The script exited with 7 while its agent was down.

**Cause.** The new agent ran owed epilogs with no end.

**Fix.** The debt is saved with the end, and a new agent also takes that from the script's record.

**Test.** `TestAnEpilogIsToldOfAnExitThatItsAgentMissed`.
