# T28-6: a restarted agent's epilog runs beside the other nodes' stage-ins

**Found by** a model tester.

**How it showed.** The epilog removed what they had staged in a shared folder, and the script failed.

**Cause.** A berth that lacks a node puts no epilog off, since it may need that node. The other nodes do not stage in again.

**Fix.** Where the node would have been dismissed, it rejoins the berth that still lacks it, with its epilog owed, as it does a run. It has another prolog and stage-in.

**Not chosen.** To begin the whole preparation again would waste the others' stage-ins, and cost a workflow its start.

**What it missed.** A node that did not rejoin still ran its epilog at once. See [T35-2](bug-T35-2-epilog-of-a-node-that-leaves-a-stage-in.md).

**Test.** `TestAnAgentThatRestartsInAStageInLeavesWhatTheOthersHaveStaged`.
