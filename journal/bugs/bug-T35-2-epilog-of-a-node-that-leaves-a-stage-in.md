# T35-2: a node that leaves a stage-in removes what the others have staged

**Found by** a tester, which is a model. The last release has it too.

**How it showed.** An agent restarted in a workflow's stage-in, or a stage-in's watchdog was killed. That node's epilog removed the job's shared folder, the others did not stage in again, and the script failed for good. Our test then showed that a plain drain, or a maintenance window, does the same to an ordinary job.

**Cause.** An epilog was put off only if the agent had restarted, the berth had all its numbers, and the job had one piece. In every other case the node was dismissed, lest the job need it.
The tester blamed the spare. But a workflow of one piece with spares passed our test before the fix, and one of two pieces failed.

**Fix.** Once a berth has begun its stage-in, its job is under way, and epilogs that are owed to it wait. A node that leaves a stage-in with its agent alive is *halted*: its stage-in is stopped, and it is left as a restart would leave it. Whenever the berth is short, a waiting node that still has its number rejoins.
The order to dismiss has a new field for that. An older agent ignores it, and tidies as before.

**What failed.** At first a node rejoined although a window had closed it. The next census dismissed it in its prolog, with its epilog.

**Not chosen.** The tester proposed to void the other stage-ins whenever an epilog runs. That wastes them, costs a workflow its start although it has a spare, and needs a new leader to know which are void. It was not built.

**Costs.** A node that has been replaced stays busy until the attempt ends, even if it is drained. A waiting node that has no number in a berth, as one from an earlier attempt, can no longer fill that berth. If no other can, the preparation runs out and begins again. [T41-1](bug-T41-1-restart-beside-another-pieces-stage-in.md) narrows that, and [T41-2](bug-T41-2-leaving-a-second-prolog.md) is open.

**What stays,** by reading, under F34. A cluster knows only its own stage-ins. A machine that was only cut off, and returns after the job has taken its nodes, tidies at once. So does a node that is drained before its leader has heard its stage-in begin.

**Test.** `TestANodeThatLeavesAStageInKeepsItsEpilogUntilTheJobHasEnded`. Its six cases fail without the fix.
