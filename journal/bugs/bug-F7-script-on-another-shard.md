# F7: A large script started on a node that had staged in as another

**Found by** a model that tested the real programs.

**How it showed.** The script, as node 0, found another shard.

**Cause.** The script's node was the one to which it had been sent ahead.

**Fix.** With a stage-in, the script is sent to the node with number 0, and starts there.

**Test.** `TestALargeScriptStartsOnTheNodeThatStagedInAsTheFirst`.
