# A node that `grow` put back lost its drain

**Found by** a tester, which is a model, on real processes, in reading [the rule for moves](bug-670-moved-node-still-loses-upkeep.md). The last release does the same.

**How it showed.** After `grow`, and then `restart` or `down` and `up`, the node was idle in its first cluster and ran a job.

**Cause.** Only `up` and `restart` marked an old agent as awaiting nodes, and only a stopped one. The later command saw no edit, and so no move to finish.

**Fix.** Every command that saves such an edit marks the agent, running or not. `restart` carries the drains of a marked agent's nodes before it restarts anything, and takes the mark away at its end.

**Test.** `TestADrainFollowsANodeThatGrowPutsBack`.
