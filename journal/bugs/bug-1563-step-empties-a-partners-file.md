# One piece's step emptied the output of another's

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** Both scripts of a workflow ran `srun -o out.%J.%t`. One result was lost, and the workflow completed.

**Cause.** The pieces have one job id, and each numbers its steps from 0. In Slurm such a name belongs to one step.

**Fix.** In a workflow of several scripts, a file whose name has both the job's id and the step's is added to, as the scripts' own files are. No other job can have left it.

| Option | Why not |
| --- | --- |
| Add to every step's file, or to any with the job's id | The manual says that a step empties its file, and a script may use one name for its steps in turn |
| Number steps across the pieces | Scripts count on `SLURM_STEP_ID` and `%s` beginning at 0 |

**Test.** `TestAStepDoesNotEmptyTheFileOfAnotherPiecesStepOfItsNumber`.

**Cost.** After a restart, such a file also has the earlier run's output.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
