# A narrow job took the first nodes of an early end

**Found by** a developer, which is a model, in the simulator, when the control of another test failed. It was then shown on real processes, with a cancelled workflow of which one task took all of its grace.

**How it showed.** A job on four machines ended two hours before its limit. A workflow of priority 5 was promised those nodes, and its other cluster was idle. A job of priority 0 took two of them, and the workflow waited an hour.
The last release does the same. An ordinary job in the workflow's place waited too.

**Cause.** Each agent freed its own nodes, and the plan counted the others as busy until the job's limit. So the narrow job looked like backfill.
Only an ordinary job that might be requeued kept its nodes together.

**Fix.** Any run keeps those that have ended until the rest have, for up to 6 s from its stop. A silent machine ends that, and so does the time up to which the plan has counted on the run.

**Tests.** `TestANarrowJobDoesNotTakeTheFirstNodesOfAnEarlyEnd`, and `TestASilentMachineDoesNotKeepTheOtherNodesOfAnEarlyEnd` for the bound.

**Cost.** A node may idle for up to 6 s, at no charge, while a task on another takes its grace.

**Not done.** The plan could expect the rest of the nodes soon instead. But a start would then be promised on nodes that are not known to be empty.

## Pieces

Each piece is a run of its own, so two pieces of one workflow on one cluster still freed their nodes in turn.

| Option | Verdict |
| --- | --- |
| The first run puts off its end, as for its own shares | A hetjob's other pieces, and those that `need` this one, wait for word of that end |
| It ends, and keeps its nodes as remains | The plan would show a gap that begins in 6 s, which a lower workflow could be promised |
| **Its nodes are [undecided room](../undecided-room.md)** | Chosen. It saves nothing and changes no report, so at worst it idles them |

They wait for 1 s, or for 6 s while another piece is being stopped, and not for a silent machine. A new leader does not take the wait over, and nor does a piece whose nodes were kept for a hetjob's script.
The first test above now has such a pair. `TestAPieceThatGoesOnDoesNotKeepTheNodesOfOneThatHasEnded` and `TestTheNodesOfAPieceWaitForOneThatIsBeingStopped` have the two waits.
On real processes, with a second script that ignores SIGTERM, the narrow job started before the fix and the wide one after it.

A second reader, a model, found what this cost. An urgent job that was quoted in that second saw the first piece's nodes as taken until their limit, and with no victim on them. With a fixed start it then waited an hour.
Its quotes now overlook that room: `TestAnUrgentJobIsNotQuotedBehindAPieceThatHasJustEnded`.

Ends that are further apart are those of any two jobs. Up to the second, the cluster sees just what it would if that job ran to its limit, and then the gap is real. Only a scheduler with no backfill could leave it empty in both cases.
