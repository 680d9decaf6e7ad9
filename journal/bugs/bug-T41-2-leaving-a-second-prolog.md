# T41-2: a node that leaves its second prolog undoes the others' stage-ins (open)

**Found by** a tester, which is a model. It is what the fix of [T35-2](bug-T35-2-epilog-of-a-node-that-leaves-a-stage-in.md) leaves.

**How it showed.** A node rebooted in a workflow's stage-in and rejoined it. Its prolog then failed, or it was drained in that. Its epilog ran at once and removed the shared folder. The others did not stage in again, and the script failed for good.

**Cause,** by reading. `startOver` clears the node's debt. After a failed prolog the agent tidies with no word from its scheduler. For a drain, `leavesStageIn` and `halt` both need a step past `prepared`.

**Why it is open.** No fix has been tried. The agent would have to remember through a prolog that the node has rejoined, and then keep it as used. A halt would have to wait for a prolog, which is never stopped.

**Test.** `TestKnownANodeWhoseSecondPrologFailsUndoesWhatTheOthersHaveStaged`, an expected failure. The drain has none.
