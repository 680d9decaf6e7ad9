# T41-1: one agent's restart cost a workflow on a full cluster its start

**Found by** a tester, which is a model. It came with the fix of [T35-2](bug-T35-2-epilog-of-a-node-that-leaves-a-stage-in.md), and no release has it.

**How it showed.** One piece was staging in, and the agent of a node of another piece restarted. That node got neither epilog nor prolog. The workflow sat out its `prepare_limit`, gave up its start, and staged in again, or missed its deadline.

**Cause.** Once any berth of a job had begun its stage-in, every epilog that was owed to the job waited. Only a node with a number can rejoin, and the other piece's berth had no numbers.

**Fix.** A sound node that has staged nothing is dismissed while a berth of its workflow is short and has no numbers. The berth then takes it like any free node. A new leader first hears its agents, since all its berths begin short.

**Not chosen.** To have it rejoin with no epilog would spare a shared folder too, but the fleet would have to repeat the planner's choice of nodes for a piece. To dismiss every node that has staged nothing would run more epilogs beside stage-ins. Neither was built.

**Costs.** That epilog runs beside the other piece's stage-in, as it did before T35-2, and as a spare's runs beside the job (T28-5). A spare whose agent restarts, and which no piece lacks, still stays busy until the attempt ends.

**What stays,** by reading. A new leader does not know that a node which has lost its number had staged in.

**Test.** `TestANodeOfAPieceWithNoStageInReturnsToItWhileAnotherStagesIn`.
