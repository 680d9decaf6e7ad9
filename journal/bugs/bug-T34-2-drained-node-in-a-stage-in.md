# T34-2: a node that returns drained undoes the others' stage-ins

**Found by** a tester, which is a model. It is what T28-6's fix leaves, and the last release has it too.

**How it showed.** During a workflow's stage-in a node was drained, its agent restarted, and the node resumed. Its epilog removed the job's shared folder. The other node did not stage in again, and the script failed for good. An ordinary job begins again on all nodes, and is safe.

**Cause,** by reading. `rejoinStageIn` passes over a node that is not sound, so it is dismissed. Nothing voids the other stage-ins of the workflow's berth.

**Fix.** That of [T35-2](bug-T35-2-epilog-of-a-node-that-leaves-a-stage-in.md): the epilog waits, and the node rejoins once it is resumed. That ordinary jobs are safe was a wrong guess. It held only where no other node could be had.

**Test.** The case "returns drained" of `TestANodeThatLeavesAStageInKeepsItsEpilogUntilTheJobHasEnded`.
